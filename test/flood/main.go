// Command flood sends one kind of request from many clients without a pause, and prints the responses a second by
// status. scripts/bench-fairness.sh runs it beside a feed of another access key.
package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	largeSize  = 8 << 20
	largeCount = 8
	// smallCount objects fill one page of a listing, and one DeleteObjects request.
	smallCount      = 1000
	maxPartCount    = 10000
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

type flood struct {
	Kind     string        `arg:"" enum:"prepare,delete,list,copy,put,part,get,get-small,anonymous,forged"`
	Clients  int           `arg:"" optional:"" default:"1"`
	Duration time.Duration `default:"10s"`
	Endpoint string        `env:"AWS_ENDPOINT_URL" required:""`
	KeyID    string        `env:"AWS_ACCESS_KEY_ID" required:""`
	Secret   string        `env:"AWS_SECRET_ACCESS_KEY" required:""`

	client  http.Client
	content []byte
	// uploadID names the multipart upload that all parts belong to.
	uploadID string
}

type request struct {
	method, path string
	body         []byte
	header       http.Header
}

func main() {
	var command flood
	kong.Parse(&command)
	command.client.Transport = &http.Transport{MaxIdleConnsPerHost: command.Clients}
	command.content = make([]byte, largeSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(command.content) // It never fails.
	var err error
	switch command.Kind {
	case "prepare":
		err = command.prepareBucket()
	case "part":
		err = command.createUpload()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "flood:", err)
		os.Exit(1)
	}
	if command.Kind != "prepare" {
		command.runClients()
	}
}

func (f *flood) createUpload() error {
	var body bytes.Buffer
	_, _ = f.sendRequest(context.Background(), request{method: http.MethodPut}, io.Discard) // The bucket may exist.
	status, err := f.sendRequest(context.Background(), request{method: http.MethodPost, path: "/parts?uploads="}, &body)
	if status != http.StatusOK {
		return errors.Join(fmt.Errorf("POST /flood/parts?uploads returned status %d, expected 200", status), err)
	}
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	err = xml.Unmarshal(body.Bytes(), &result)
	f.uploadID = result.UploadID
	return err
}

func (f *flood) prepareBucket() error {
	requests := []request{{method: http.MethodPut}}
	for index := range largeCount {
		requests = append(requests, request{
			http.MethodPut, fmt.Sprint("/large/", index), f.content, http.Header{"X-Amz-Acl": {"public-read"}},
		})
	}
	for index := range smallCount {
		requests = append(requests, request{http.MethodPut, fmt.Sprint("/small/", index), f.content[:1000], nil})
	}
	for _, next := range requests {
		if status, err := f.sendRequest(context.Background(), next, io.Discard); status != http.StatusOK {
			return errors.Join(fmt.Errorf("PUT /flood%s returned status %d, expected 200", next.path, status), err)
		}
	}
	return nil
}

func (f *flood) buildRequest(clientIndex int) request {
	largePath, outputPath := fmt.Sprint("/large/", rand.N(largeCount)), fmt.Sprint("/output/", clientIndex)
	switch f.Kind {
	case "delete":
		body, prefix := []byte("<Delete><Quiet>true</Quiet>"), rand.Uint64()
		for index := range smallCount {
			body = fmt.Appendf(body, "<Object><Key>%d/%d</Key></Object>", prefix, index)
		}
		body = append(body, "</Delete>"...)
		digest := md5.Sum(body)
		header := http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(digest[:])}}
		return request{http.MethodPost, "?delete=", body, header}
	case "list":
		return request{method: http.MethodGet, path: "?list-type=2&prefix=small"}
	case "copy":
		return request{http.MethodPut, outputPath, nil, http.Header{"X-Amz-Copy-Source": {"/flood" + largePath}}}
	case "put":
		return request{http.MethodPut, outputPath, f.content, nil}
	case "part":
		path := fmt.Sprintf("/parts?partNumber=%d&uploadId=%s", 1+rand.N(maxPartCount), url.QueryEscape(f.uploadID))
		return request{http.MethodPut, path, f.content, nil}
	case "get", "anonymous":
		return request{method: http.MethodGet, path: largePath}
	}
	return request{method: http.MethodGet, path: fmt.Sprint("/small/", rand.N(smallCount))}
}

// sendRequest copies the response's body to output. It returns a status of zero with its error.
func (f *flood) sendRequest(ctx context.Context, next request, output io.Writer) (status int, err error) {
	sent, err := http.NewRequestWithContext(ctx, next.method, f.Endpoint+"/flood"+next.path, bytes.NewReader(next.body))
	if err != nil {
		return 0, err
	}
	maps.Copy(sent.Header, next.header)
	if f.Kind != "anonymous" {
		credentials := aws.Credentials{AccessKeyID: f.KeyID, SecretAccessKey: f.Secret}
		if f.Kind == "forged" {
			credentials.SecretAccessKey = "forged"
		}
		sent.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
		err = signer.NewSigner().SignHTTP(ctx, credentials, sent, unsignedPayload, "s3", "us-east-1", time.Now())
		if err != nil {
			return 0, err
		}
	}
	response, err := f.client.Do(sent)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return 0, err
	}
	return response.StatusCode, nil
}

func (f *flood) runClients() {
	ctx, cancel := context.WithTimeout(context.Background(), f.Duration)
	defer cancel()
	var clients sync.WaitGroup
	var mutex sync.Mutex
	counts := map[int]int{}
	for clientIndex := range f.Clients {
		clients.Go(func() {
			for {
				status, _ := f.sendRequest(ctx, f.buildRequest(clientIndex), io.Discard) // The status shows a failure.
				if ctx.Err() != nil {
					return
				}
				mutex.Lock()
				counts[status]++
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	for _, status := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%d:%.1f/s ", status, float64(counts[status])/f.Duration.Seconds())
	}
}
