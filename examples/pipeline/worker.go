package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"log"
	"net/http"
	"net/url"
	"regexp"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/image/draw"
)

const (
	maxMessageBytes = 1 << 20
	maxPhotoBytes   = 50 << 20
	maxPhotoPixels  = 100_000_000
)

// renditionSizes are the lengths of the longer side, in pixels.
var renditionSizes = []int{160, 480, 1080}

// originalPattern matches users/USER/VISIBILITY/NAME.jpg. The worker ignores other keys.
var originalPattern = regexp.MustCompile(`^users/([a-z0-9]+)/(public|private)/([\w-]{1,100})\.jpg$`)

// worker receives events, and keeps the renditions of each original up to date.
type worker struct {
	verifier *webhooks.Webhook
	client   *s3.Client
	// mutex keeps a request that has timed out from overwriting the work of its repetition.
	// A service with more traffic needs one lock for each key.
	mutex sync.Mutex
}

// ServeHTTP answers 200 only once every record is handled. After any other answer, photostore sends them again.
func (w *worker) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message struct {
		Records []struct {
			S3 struct{ Object struct{ Key string } }
		}
	}
	body, err := io.ReadAll(io.LimitReader(request.Body, maxMessageBytes))
	if err = errors.Join(err, w.verifier.Verify(body, request.Header), json.Unmarshal(body, &message)); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for _, record := range message.Records {
		key, err := url.QueryUnescape(record.S3.Object.Key)
		if err == nil {
			err = w.updateRenditions(request.Context(), key)
		}
		if err != nil {
			log.Printf("update the renditions of %q: %v", key, err)
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
	}
}

// updateRenditions follows the original's current state and not the event, so a repeated event does no harm.
func (w *worker) updateRenditions(ctx context.Context, originalKey string) error {
	if !originalPattern.MatchString(originalKey) {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	photo, err := w.readPhoto(ctx, originalKey)
	if err != nil {
		return err
	}
	for _, size := range renditionSizes {
		key := formatRenditionKey(originalKey, size)
		if photo == nil {
			_, err = w.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
		} else {
			_, err = w.client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: new(bucket), Key: &key, ContentType: new("image/jpeg"), Body: encodeJPEG(photo, size),
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// formatRenditionKey returns renditions/VISIBILITY/USER/NAME/SIZE.jpg.
func formatRenditionKey(originalKey string, size int) string {
	return originalPattern.ReplaceAllString(originalKey, fmt.Sprintf("renditions/$2/$1/$3/%d.jpg", size))
}

// readPhoto returns nil if key is deleted or is no usable JPEG. That is no error, because an event that
// always fails would hold back the later ones.
func (w *worker) readPhoto(ctx context.Context, key string) (image.Image, error) {
	output, err := w.client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if _, isDeleted := errors.AsType[*types.NoSuchKey](err); isDeleted {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(io.LimitReader(output.Body, maxPhotoBytes))
	if err != nil {
		return nil, err
	}
	header, err := jpeg.DecodeConfig(bytes.NewReader(content))
	if pixelCount := header.Width * header.Height; err == nil && pixelCount > 0 && pixelCount <= maxPhotoPixels {
		if photo, err := jpeg.Decode(bytes.NewReader(content)); err == nil {
			return photo, nil
		}
	}
	log.Printf("%s is no JPEG of at most %d bytes and %d pixels", key, maxPhotoBytes, maxPhotoPixels)
	return nil, nil
}

// encodeJPEG scales the longer side of photo to size pixels.
func encodeJPEG(photo image.Image, size int) *bytes.Reader {
	original := photo.Bounds().Size()
	scaled := original.Mul(size).Div(max(original.X, original.Y))
	rendition := image.NewRGBA(image.Rect(0, 0, max(1, scaled.X), max(1, scaled.Y)))
	draw.BiLinear.Scale(rendition, rendition.Bounds(), photo, photo.Bounds(), draw.Src, nil)
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, rendition, nil) // It fails only for a side above 65,535 pixels.
	return bytes.NewReader(encoded.Bytes())
}
