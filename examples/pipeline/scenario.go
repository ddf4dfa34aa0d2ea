package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const waitTimeout = 2 * time.Minute

// runScenario acts as Alice's phone and as a visitor of the site, and exits if a step has an unexpected result.
// service may read the whole bucket.
func runScenario(ctx context.Context, phone, service *s3.Client, cacheURL string, cacheExpiry time.Duration) {
	const cat, privateCat = "users/alice/public/cat.jpg", "users/alice/private/cat.jpg"
	const lake = "users/alice/public/lake.jpg"
	formatURL := func(key string, size int) string { return cacheURL + "/" + formatRenditionKey(key, size) }
	uploadPhoto := func(key string) error {
		photo := encodeJPEG(image.NewGray(image.Rect(0, 0, 4, 3)), 1600)
		_, err := phone.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: photo})
		return err
	}
	deletePhoto := func(key string) error {
		_, err := phone.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
		return err
	}
	findRendition := func(key string) error { // The worker handles the largest rendition last.
		key = formatRenditionKey(key, 1080)
		_, err := service.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
		return err
	}

	fmt.Println("1. Alice's phone uploads two photos with temporary credentials, and cannot write elsewhere")
	_, err := phone.PutObject(ctx, &s3.PutObjectInput{ // This must not hold back the other photos.
		Bucket: new(bucket), Key: new("users/alice/public/broken.jpg"), Body: strings.NewReader("no JPEG"),
	})
	exitOnError(errors.Join(err, uploadPhoto(cat), uploadPhoto(lake)))
	for _, key := range []string{"users/bob/public/cat.jpg", formatRenditionKey(cat, 160)} {
		exitOnError(expectErrorCode(uploadPhoto(key), "AccessDenied"))
	}

	fmt.Println("2. The worker writes three renditions of each, and nginx serves them from its cache")
	for _, key := range []string{cat, lake} {
		for _, size := range renditionSizes {
			waitUntil(func() error { return expectCachedPhoto(formatURL(key, size), size) })
		}
	}

	fmt.Println("3. Alice makes one photo private and deletes the other, and nginx stops serving both")
	_, err = phone.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: new(bucket), Key: new(privateCat), CopySource: new(bucket + "/" + cat),
	})
	exitOnError(err)
	for _, key := range []string{cat, lake} {
		exitOnError(deletePhoto(key))
		waitUntil(func() error { return expectErrorCode(findRendition(key), "NotFound") })
	}
	time.Sleep(cacheExpiry)
	for _, size := range renditionSizes {
		exitOnError(errors.Join(expectRefusal(formatURL(cat, size)), expectRefusal(formatURL(lake, size))))
	}

	fmt.Println("4. A presigned URL shows the private photo at the gateway, and never through the cache")
	waitUntil(func() error { return findRendition(privateCat) })
	presigned, err := s3.NewPresignClient(service).PresignGetObject(ctx, &s3.GetObjectInput{
		Bucket: new(bucket), Key: new(formatRenditionKey(privateCat, 480)),
	})
	exitOnError(err)
	_, err = fetchPhoto(presigned.URL, 480)
	_, query, _ := strings.Cut(presigned.URL, "?")
	privateURL := formatURL(privateCat, 480)
	exitOnError(errors.Join(err, expectRefusal(privateURL+"?"+query), expectRefusal(privateURL)))
	fmt.Println("Every step had the expected result")
}

// fetchPhoto returns an error unless address serves a JPEG of that width.
func fetchPhoto(address string, width int) (http.Header, error) {
	response, err := http.Get(address)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if photo, err := jpeg.Decode(bytes.NewReader(body)); err != nil || photo.Bounds().Dx() != width {
		return nil, fmt.Errorf("GET %s: %s, expected a JPEG of width %d", address, response.Status, width)
	}
	return response.Header, nil
}

func expectCachedPhoto(address string, width int) error {
	header, err := fetchPhoto(address, width)
	if err == nil && header.Get("X-Cache") != "HIT" {
		return fmt.Errorf("GET %s: X-Cache is %q, expected HIT", address, header.Get("X-Cache"))
	}
	return err
}

func expectRefusal(address string) error {
	response, err := http.Get(address)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusNotFound {
		return fmt.Errorf("GET %s: %s, expected 403 or 404", address, response.Status)
	}
	return nil
}

func expectErrorCode(err error, code string) error {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError && apiError.ErrorCode() == code {
		return nil
	}
	return errors.Join(fmt.Errorf("expected the error %s", code), err)
}

func waitUntil(check func() error) {
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			exitOnError(fmt.Errorf("after %v: %w", waitTimeout, err))
		}
		time.Sleep(100 * time.Millisecond)
	}
}
