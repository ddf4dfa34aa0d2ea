// Package s3 serves the S3 API over HTTP: it routes and authorizes requests, and translates them
// into commands and queries for the index and transfers for the object store.
//
// Every request rests on one linearizable lookup of its access key, bucket and object. A revoked
// key or a private object therefore takes effect at once on every gateway (promises P2 and P4).
package s3

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/bodypool"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/requestlog"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/sigv4"
	"photostore/internal/gateway/webidentity"
)

// Index reads and changes metadata. *metaclient.Client implements it and documents the methods.
type Index interface {
	GetState() indexquery.State
	RefreshState(ctx context.Context) (indexquery.State, error)
	Resolve(
		ctx context.Context, accessKeyID, bucket, key string, version model.VersionID,
	) (metaclient.Resolution, error)
	GetCachedAccessKey(accessKeyID string) *model.AccessKey
	ResolveFromCache(accessKeyID, bucket string) *metaclient.CachedResolution
	Query(ctx context.Context, query indexquery.Query) (indexquery.QueryResult, indexquery.State, error)
	CommitFor(
		ctx context.Context, requester metaclient.Requester, command indexcmd.Command,
	) (indexcmd.CommandResult, error)
	CommitAllFor(
		ctx context.Context, requester metaclient.Requester, commands []indexcmd.Command,
	) ([]indexcmd.CommandResult, error)
}

// Config holds the dependencies of a Handler.
type Config struct {
	Index   Index
	Objects *objects.Store
	// Domain lists host names, separated by commas. The host BUCKET.NAME addresses that bucket.
	Domain string
	// TrustedProxies has the networks whose X-Forwarded-For and X-Forwarded-Proto are trusted.
	TrustedProxies []netip.Prefix
	// RefusesVersion2URLs is that of sigv4.Verifier.
	RefusesVersion2URLs bool
	// RequestLog receives every mutation and, if LogsReads is set, every other request.
	RequestLog *requestlog.Log
	LogsReads  bool
	Limiter    *admission.Limiter
	// RecordRefusals is the admission.Config.RecordRefusals of listings and bulk deletes.
	RecordRefusals func(queueName string, count int)
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Handler serves the S3 API. Its requests must not pass through an http.ServeMux, which
// redirects keys that contain "//" or "..".
type Handler struct {
	index      Index
	objects    *objects.Store
	domains    domainList
	logger     *slog.Logger
	errorCount *prometheus.CounterVec
	requestLog *requestlog.Log
	logsReads  bool

	limiter          *admission.Limiter
	trustedProxies   proxyList
	identities       webidentity.Verifier
	identityPolicies policyCache

	operations     operationTable
	verifier       *sigv4.Verifier
	settings       settingsCache
	usage          usageCache
	hostBuckets    hostBucketCache
	documents      *bodypool.Pool
	bodyCopyMemory *semaphore.Weighted
	// listingGate and deletionGate bound the bulk work that waits for the index.
	listingGate, deletionGate *admission.Gate
	// unavailableLog samples the 503 responses, of which an outage causes one for every request.
	unavailableLog rate.Sometimes
}

// NewHandler returns a Handler.
func NewHandler(config Config) *Handler {
	verifier := sigv4.NewVerifier()
	verifier.RefusesVersion2URLs = config.RefusesVersion2URLs
	return &Handler{
		domains:        parseDomainList(config.Domain),
		limiter:        config.Limiter,
		trustedProxies: config.TrustedProxies,
		index:          observingIndex{config.Index},
		objects:        config.Objects,
		logger:         config.Logger,
		requestLog:     config.RequestLog,
		logsReads:      config.LogsReads,
		operations:     newOperationTable(),
		verifier:       verifier,
		documents:      bodypool.New(maxDocumentMemory),
		bodyCopyMemory: semaphore.NewWeighted(maxBodyCopyMemory),
		listingGate:    newBulkGate("units of work for listings", maxListingCost, config.RecordRefusals),
		deletionGate:   newBulkGate("units of work for bulk deletes", maxDeletionCost, config.RecordRefusals),
		unavailableLog: rate.Sometimes{Interval: time.Second},
		errorCount: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "photostore_s3_errors_total",
			Help: "S3 error responses by operation and error code.",
		}, []string{"operation", "code"}),
	}
}

// ServeRequest answers one request. Its changes are committed on behalf of requester (invariant I6).
func (h *Handler) ServeRequest(writer http.ResponseWriter, httpRequest *http.Request, requester metaclient.Requester) {
	r := requestPool.Get().(*request)
	r.Request, r.writer, r.requester, r.index, r.handler = httpRequest, writer, requester, h.index, h
	r.requestID = formatRequestID(rand.Uint64())
	r.setHeader("x-amz-request-id", r.requestID)
	defer h.releaseRequest(r)
	var err error
	if h.logsReads || r.isMutation() {
		startedAt := time.Now()
		defer func() { h.logRequest(r, startedAt, err) }() // A failed download panics.
	}
	err = h.serveRequest(r)
	if err != nil {
		r.chargeUnverified(err)
		err = h.recordFailedRetry(r, err)
		h.writeError(r, err)
	}
}

// requestPool holds zeroed requests. Unlike new memory, one that was just released is in the core's cache.
var requestPool = sync.Pool{New: func() any { return new(request) }}

func (h *Handler) releaseRequest(r *request) {
	if r.document != nil {
		r.document.Release()
	}
	r.describeSubject()
	r.Body.Close() // The verifier may have buffered it.
	*r = request{}
	requestPool.Put(r)
}

func (h *Handler) serveRequest(r *request) (err error) {
	err = r.parseTarget(h.domains)
	if err != nil {
		return err
	}
	if r.isMutation() {
		r.requester = metaclient.BucketRequester{Requester: r.requester, BucketName: r.bucketName}
	}
	err = r.parseVersionParameter()
	if err != nil {
		return err
	}
	if r.Method == http.MethodOptions {
		if err := r.chargeRequest(); err != nil {
			return err
		}
		return h.servePreflight(r)
	}
	if r.isQueryAPICall() {
		return h.serveSTS(r)
	}
	r.operation, err = h.operations.findOperation(r)
	if err != nil {
		return err
	}
	r.signer, err = newSigner(sigv4.ParseRequestInto(&r.signatureStorage, r.Request))
	if err != nil {
		return err
	}
	if cached := h.resolveOptimistically(r); cached != nil {
		return h.serveOptimisticPut(r, cached)
	}
	err = h.resolveRequest(r)
	if err != nil {
		return err
	}
	return h.authorizeAndServe(r)
}

// authorizeAndServe continues a request whose records have been resolved.
func (h *Handler) authorizeAndServe(r *request) (err error) {
	err = h.checkAddressing(r)
	if err != nil {
		return err
	}
	if r.signature != nil {
		err = h.verifySignature(r)
		if err != nil {
			return err
		}
	}
	err = r.chargeRequest()
	if err != nil {
		return err
	}
	err = r.moveQueryToHeaders()
	if err != nil {
		return err
	}
	err = cmp.Or(
		checkHeaders(r.Header), r.checkConstraints(r.Header, r.getAppliedConstraints()),
		h.checkEncryptionHeader(r.Method, r.Header))
	if err != nil {
		return cmp.Or(r.findDenial(), err)
	}
	if r.bucket == nil && r.bucketName != "" && !r.operation.createsBucket {
		return newNoSuchBucketError(r.bucketName)
	}
	err = r.operation.authorize(h, r)
	if err != nil {
		return err
	}
	if r.isMutation() {
		r.bindAuthorization()
	}
	return r.operation.serve(h, r)
}

// resolveRequest looks up the records that the request names.
func (h *Handler) resolveRequest(r *request) error {
	accessKeyID, key := r.getClaimedKeyID(), ""
	if r.operation.readsObject {
		key = r.key
	}
	if len(accessKeyID) > maxAccessKeyIDSize {
		return newUnknownAccessKeyError(accessKeyID)
	}
	resolution, err := h.index.Resolve(r.Context(), accessKeyID, r.bucketName, key, r.version)
	if err != nil {
		return err
	}
	return h.applyResolution(r, resolution)
}

// applyResolution also sets the CORS headers, which error responses carry too.
func (h *Handler) applyResolution(r *request, resolution metaclient.Resolution) error {
	r.accessKey, r.bucket, r.object = resolution.AccessKey, resolution.Bucket, resolution.Object
	r.configVersion = configVersion{resolution.State.Lineage, resolution.State.ConfigVersion}
	if r.bucket != nil {
		method := cmp.Or(r.getHeader("Access-Control-Request-Method"), r.Method)
		h.settings.getSettings(r.bucket).cors.SetHeaders(r.writer.Header(), r.getHeader("Origin"), method, "")
	}
	if r.signature != nil && r.accessKey == nil {
		return newUnknownAccessKeyError(r.getClaimedKeyID())
	}
	return nil
}

func (h *Handler) verifySignature(r *request) error {
	var hostBucket string
	if r.isVirtualHost {
		hostBucket = r.bucketName
	}
	if err := h.verifyRequest(r, hostBucket); err != nil {
		return err
	}
	r.attachSigning()
	return cmp.Or(r.markAuthenticated(), r.checkVersion2Coverage())
}

// markAuthenticated follows the verification of a signature. The request then queues under its access key, and counts
// against that key's limits.
func (r *request) markAuthenticated() (err error) {
	admission.RecordName(r.Context(), r.accessKey.ID)
	r.isAuthenticated = true
	if err := r.handler.limiter.ApplyLimits(r.Context(), r.accessKey); err != nil {
		return err
	}
	r.caller, err = r.handler.describeCaller(r.accessKey, r.token)
	return err
}

// bindAuthorization makes the index refuse the request's commands once its access key is revoked or a policy changes.
func (r *request) bindAuthorization() {
	authorized := metaclient.AuthorizedRequester{
		Requester: r.requester, Authorization: r, PolicyVersion: model.SumPolicyVersions(r.accessKey, r.bucket),
	}
	if r.accessKey != nil {
		authorized.AccessKey = indexcmd.AccessKeyRef{ID: r.accessKey.ID, CreatedAt: r.accessKey.CreatedAt}
	}
	r.requester = authorized
}

// bindSource extends bindAuthorization to the policy under which a copy reads source.
func (r *request) bindSource(source *copySource) {
	r.source = source
	authorized, isAuthorized := r.requester.(metaclient.AuthorizedRequester)
	if isAuthorized && source.bucket.ID != r.bucket.ID && r.handler.index.GetState().Format >= model.Format6 {
		authorized.SourceBucket = source.bucket.ID
		authorized.PolicyVersion += source.bucket.PolicyVersion
		r.requester = authorized
	}
}

// requireFormat6 refuses a feature that a gateway of release 0.5.0 would ignore.
func (h *Handler) requireFormat6(feature string) error {
	if h.index.GetState().Format < model.Format6 {
		return model.Errorf(apierror.NotImplemented,
			"%s cannot be used until the upgrade to release 0.6.0 is complete; see `photostore upgrade`", feature)
	}
	return nil
}

func (h *Handler) commitCommand(r *request, command indexcmd.Command) error {
	_, err := h.index.CommitFor(r.Context(), r.requester, command)
	return err
}

// formatRequestID returns id as 16 hexadecimal digits.
func formatRequestID(id uint64) string {
	var digits [16]byte
	hex.Encode(digits[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), id))
	return string(digits[:])
}
