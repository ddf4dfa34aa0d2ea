"""A sequential client of the JavaScript SDK gets 503 for a prompt upload, although its clock is right.

The SDK adds the skew of the last response's Date to each signing time. That header has whole seconds, so a prompt
request has a date that is up to 2 s old, and the store allows 1.25 s. Within 1.6 s, the client uploads a file, deletes
it and uploads it again (--control: with disableClockSkewCorrection). It needs the modules of .ci/install-clients in
NODE_PATH.
Expected: the second upload succeeds.
"""
import subprocess

from cluster import Cluster
from scenario import IS_CONTROL, report_result

CLIENT_SOURCE = """
const {S3} = require("@aws-sdk/client-s3"), {createReadStream} = require("fs"), timers = require("timers/promises");
const [endpoint, path, mode] = process.argv.slice(1);
const client = new S3({endpoint, region: "us-east-1", forcePathStyle: true, disableClockSkewCorrection: mode === "control"});
const uploadFile = (Key) => client.putObject({Bucket: "photos", Key, Body: createReadStream(path)});
(async () => {
  await uploadFile("warm-up");
  const start = Math.ceil(Date.now() / 1000) * 1000, sleepUntil = (offset) => timers.setTimeout(start + offset - Date.now());
  await sleepUntil(20);
  await client.headBucket({Bucket: "photos"});
  await uploadFile("photo");
  await sleepUntil(800);
  await client.deleteObject({Bucket: "photos", Key: "photo"});
  await sleepUntil(1600);
  const result = await uploadFile("photo").catch((error) => error);
  console.log(result.$metadata.httpStatusCode, result.message ?? "");
})();
"""

with Cluster("--data-nodes", "3", "--gateways", "1") as cluster:
    cluster.make_client().create_bucket(Bucket="photos")
    (path := cluster.root / "photo").write_bytes(bytes(20_000))
    output = subprocess.check_output(["node", "-e", CLIENT_SOURCE, cluster.endpoints[0], path, "control" if IS_CONTROL else "default"],
                                     env=cluster.env, text=True, timeout=60)
    print(output)
    status = int(output.split()[0])
    report_result(status != 200, f"the second upload gets {status}")
