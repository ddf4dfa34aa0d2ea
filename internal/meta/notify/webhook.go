package notify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"photostore/internal/cluster/model"
)

const (
	maxBatchSize       = 1000
	maxConnectionCount = 256
	// maxPageSize bounds the messages of a destination in memory.
	maxPageSize = 8192
	// maxRoundDuration ends the new requests of one call, so that the progress of a slow receiver is recorded.
	maxRoundDuration = time.Second
	// maxResponseSize is read of a response, so that its connection can be reused.
	maxResponseSize = 64 << 10
)

// GenerateSigningSecret returns a new value for model.Webhook.Secret.
func GenerateSigningSecret() string {
	secret := make([]byte, 32)
	rand.Read(secret)
	return "whsec_" + base64.StdEncoding.EncodeToString(secret)
}

// webhookSink divides the keys of a page among its connections, each of which sends one batch at a time.
type webhookSink struct {
	*model.Webhook
	signer *standardwebhooks.Webhook
	client *http.Client
	// batchLimit is halved by a failure and doubled by a quick success, up to BatchSize. A receiver that is too slow
	// for a full batch, or that limits the size of a body, then still makes progress.
	batchLimit atomic.Int64
}

func openWebhook(settings *model.Webhook, config *tls.Config) (sink, error) {
	target, err := url.Parse(settings.URL)
	if err != nil || (target.Scheme != "http" && target.Scheme != "https") || target.Hostname() == "" {
		return nil, errors.New("the webhook URL must have the form http://HOST[:PORT][/PATH], or the same with https")
	}
	if port, err := strconv.ParseUint(cmp.Or(target.Port(), "80"), 10, 16); err != nil || port == 0 {
		return nil, errors.New("the port of the webhook URL must be 1 to 65535")
	}
	if config.RootCAs != nil && target.Scheme != "https" {
		return nil, errors.New("the webhook URL has no https, so the certificate authorities would protect nothing")
	}
	if settings.BatchSize < 1 || settings.BatchSize > maxBatchSize {
		return nil, fmt.Errorf("the batch size is %d, expected 1 to %d", settings.BatchSize, maxBatchSize)
	}
	if settings.ConnectionCount < 1 || settings.ConnectionCount > maxConnectionCount {
		return nil, fmt.Errorf("the number of connections is %d, expected 1 to %d",
			settings.ConnectionCount, maxConnectionCount)
	}
	signer, err := standardwebhooks.NewWebhook(settings.Secret)
	if err != nil {
		return nil, errors.New("the signing secret must be whsec_ followed by a key in base64")
	}
	opened := &webhookSink{Webhook: settings, signer: signer, client: &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, TLSClientConfig: config,
			MaxIdleConnsPerHost: settings.ConnectionCount, IdleConnTimeout: time.Minute,
		},
		Timeout: sendTimeout,
		// Only an operator chooses where events go.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	opened.batchLimit.Store(int64(settings.BatchSize))
	return opened, nil
}

func (w *webhookSink) close() { w.client.CloseIdleConnections() }

func (w *webhookSink) getPageSize() int { return min(4*w.BatchSize*w.ConnectionCount, maxPageSize) }

func (w *webhookSink) sendMessages(ctx context.Context, messages []message) ([]message, error) {
	lanes, failures := make([][]message, w.ConnectionCount), make([]error, w.ConnectionCount)
	for _, m := range messages {
		lane := xxhash.Sum64String(m.key) % uint64(len(lanes))
		lanes[lane] = append(lanes[lane], m)
	}
	var senders sync.WaitGroup
	for lane := range lanes {
		if len(lanes[lane]) > 0 {
			senders.Go(func() { lanes[lane], failures[lane] = w.sendInOrder(ctx, lanes[lane]) })
		}
	}
	senders.Wait()
	remaining := slices.Concat(lanes...)
	slices.SortFunc(remaining, func(a, b message) int { return cmp.Compare(a.sequence, b.sequence) })
	return remaining, cmp.Or(failures...)
}

func (w *webhookSink) sendInOrder(ctx context.Context, messages []message) (remaining []message, _ error) {
	for roundStart := time.Now(); len(messages) > 0 && time.Since(roundStart) < maxRoundDuration; {
		limit, start := int(w.batchLimit.Load()), time.Now()
		count := min(limit, len(messages))
		if err := w.sendNotice(ctx, encodeBody(messages[:count])); err != nil {
			w.batchLimit.Store(int64(max(1, count/2)))
			return messages, err
		}
		if count == limit && time.Since(start) < sendTimeout/4 {
			w.batchLimit.CompareAndSwap(int64(limit), int64(min(2*limit, w.BatchSize)))
		}
		messages = messages[count:]
	}
	return messages, nil
}

// sendNotice also sends each batch.
func (w *webhookSink) sendNotice(ctx context.Context, body []byte) error {
	id, now := fmt.Sprintf("msg_%016x", xxhash.Sum64(body)), time.Now()
	signature, signErr := w.signer.Sign(id, now, body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err = cmp.Or(signErr, err); err != nil {
		return removeURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", storeName)
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := w.client.Do(request)
	if err != nil {
		return removeURL(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // The status decides.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered with the status %d", response.StatusCode)
	}
	return nil
}

// removeURL returns the cause of an error of net/http, whose own text has the URL with its credentials.
func removeURL(err error) error {
	if wrapper, hasURL := errors.AsType[*url.Error](err); hasURL {
		return wrapper.Err
	}
	return err
}
