// Command pipeline is a small photo service on photostore. run.sh starts it, and README.md explains it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const bucket = "photos"

// These are the outputs of `photostore key create --json` and `photostore notify add --json`.
type (
	accessKey struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	destination struct {
		ARN           string `json:"arn"`
		SigningSecret string `json:"signing_secret"`
	}
)

func main() {
	workerAddress := flag.String("worker-listen", "", "address at which the worker receives events")
	cacheURL := flag.String("cache-url", "", "URL of the caching nginx")
	cacheExpiry := flag.Duration("cache-expiry", time.Minute, "longest time for which nginx serves a cached photo")
	flag.Parse()
	ctx := context.Background()

	var backendKey, workerKey accessKey
	var events destination
	decodeVariable("BACKEND_KEY", &backendKey)
	decodeVariable("WORKER_KEY", &workerKey)
	decodeVariable("DESTINATION", &events)
	// The AWS_* variables name the endpoint, the region and the owner's key.
	owner, err := config.LoadDefaultConfig(ctx)
	exitOnError(err)
	exitOnError(createBucket(ctx, s3.NewFromConfig(owner), events.ARN))

	verifier, err := webhooks.NewWebhook(events.SigningSecret)
	exitOnError(err)
	listener, err := net.Listen("tcp", *workerAddress)
	exitOnError(err)
	handler := &worker{verifier: verifier, client: s3.NewFromConfig(withKey(owner, workerKey, ""))}
	go func() { exitOnError(http.Serve(listener, handler)) }()

	session, err := issueCredentials(ctx, sts.NewFromConfig(withKey(owner, backendKey, "")), "alice")
	exitOnError(err)
	phone := withKey(owner, accessKey{*session.AccessKeyId, *session.SecretAccessKey}, *session.SessionToken)
	runScenario(ctx, s3.NewFromConfig(phone), handler.client, *cacheURL, *cacheExpiry)
}

func withKey(base aws.Config, key accessKey, sessionToken string) aws.Config {
	base.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, sessionToken)
	return base
}

func decodeVariable(name string, target any) {
	if err := json.Unmarshal([]byte(os.Getenv(name)), target); err != nil {
		exitOnError(fmt.Errorf("decode the variable %s, which run.sh sets: %w", name, err))
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
