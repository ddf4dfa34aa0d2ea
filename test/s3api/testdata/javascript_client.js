// Usage: node javascript_client.js BUCKET
// Copies the object "source" with its metadata in both SDKs, and prints presigned PUT URLs of version 2.
const version2 = require("aws-sdk");
const version3 = require("@aws-sdk/client-s3");

const Bucket = process.argv[2];
const options = { endpoint: process.env.AWS_ENDPOINT_URL, region: "us-east-1" };
const createVersion2 = (signatureVersion) => new version2.S3({ ...options, s3ForcePathStyle: true, signatureVersion });

async function main() {
  const client = new version3.S3({ ...options, forcePathStyle: true });
  const { Metadata, ContentDisposition } = await client.headObject({ Bucket, Key: "source" });
  const copy = { Bucket, CopySource: `${Bucket}/source`, MetadataDirective: "REPLACE", Metadata, ContentDisposition };
  await client.copyObject({ ...copy, Key: "copy-3" });
  await createVersion2("v4").copyObject({ ...copy, Key: "copy-2" }).promise();
  await client.putObject({ Bucket, Key: "put-3", Body: Buffer.from("hello"), Metadata: { city: "Zürich", note: "a\tb" } });

  const upload = { Bucket, Key: "presigned", ContentType: "image/png", CacheControl: "private", Metadata: { camera: "x" } };
  console.log(JSON.stringify(["s3", "v4"].map((signature) => createVersion2(signature).getSignedUrl("putObject", upload))));
}

main();
