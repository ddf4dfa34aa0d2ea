package test

import (
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// limitRelations lists the relations among the timeouts and limits of internal/, and what each ensures.
// A constant is named by its package, and need not be exported.
var limitRelations = []struct{ relation, purpose string }{
	{"metaclient.requestTimeout < 5e9", "without a majority, a request is refused within 5 s (P4)"},
	{"dataclient.readTimeout < 5e9", "without a holder, a read is refused within 5 s (P4)"},
	{"dataclient.maxDiskWait < dataclient.readTimeout", "a busy disk refuses a read before the gateway gives up"},
	{"dataclient.placementTimeout < 5e9", "without owners, a write is refused within 5 s (P4)"},
	{"metaclient.requestTimeout < commit.WaitTimeout", "the leader waits as long as its client"},
	{"consensus.peerStartTimeout < consensus.adminTimeout", "an absent new member is reported by its address"},
	{"consensus.adminTimeout < metaclient.requestTimeout", "a member change gets a second attempt"},
	{"dataclient.placementTimeout < dataclient.transferTimeout", "a write outlasts the wait for its owners"},
	{"dataclient.hungFactor * dataclient.maxLateDelay < dataclient.readTimeout", "a read is hedged before it fails"},
	{"2 * metaclient.maxBatchInterval < dataclient.minLateDelay", "a paced read is not taken for a late one"},
	{"datanode.maxFetchDelay < datanode.fetchTimeout", "a throttled source answers in time"},
	{"admission.MaxWait + 2*dataclient.transferTimeout + metaclient.requestTimeout < gateway.drainTimeout",
		"a stopping gateway finishes the writes that it has received"},
	{"gateway.congestionDuration + gateway.lossInterval + 3*gateway.scanInterval < admission.stallTimeout",
		"one burst of packet loss causes no refusal"},
	{"gateway.stallTimeout < gateway.idleTimeout", "a stalled request is closed before an idle connection"},
	{"2 * wire.GatewayHeartbeatInterval < wire.GatewayTimeout", "one lost heartbeat marks no gateway down"},
	{"controller.StepInterval < controller.maxClockStep", "an ordinary step is not taken for a pause"},
	{"metaclient.backgroundHedgeDelay + datanode.maxRetryDelay <= controller.leaderDiscoveryTime",
		"a new leader gives the data nodes time to find it"},

	{"model.MaxBlobSize <= rpc.MaxPayloadSize", "a blob is one payload"},
	{"checkpoint.chunkBytes <= rpc.MaxPayloadSize", "a chunk is one payload"},
	{"reconcile.fetchBytes <= rpc.MaxPayloadSize", "a fetch is one payload"},
	{"rpc.MaxPayloadSize < rpc.serverSendBudgetBytes", "the largest response can be sent"},
	{"rpc.MaxPayloadSize < rpc.clientSendBudgetBytes", "the largest request can be sent"},
	{"2 * model.MaxBlobSize < objects.MinMemoryBytes", "a transfer can hold two blobs"},
	{"replica.MaxProposalBytes + replica.maxMessageBytes < rpc.MaxMessageSize", "every entry can be replicated"},
	{"replica.MaxProposalBytes <= replica.maxPendingProposalBytes", "the largest proposal is admitted"},
	{"replica.maxInflightBytes + replica.maxApplyingBytes <= raftlog.maxTailBytes", "replication reads no disk"},
	{"lifecycle.MaxSize <= apply.MaxLifecycleDocumentSize", "an accepted lifecycle document can be stored"},
	{"cors.MaxSize <= apply.MaxDocumentSize", "an accepted CORS document can be stored"},
	{"2 * apply.MaxLifecycleDocumentSize < replica.MaxProposalBytes", "a document and its rules are one proposal"},
	{"query.MaxDocumentBytesPerRead < rpc.MaxMessageSize", "the buckets of a read are one message"},
}

func TestTimeoutsAndLimitsKeepTheirRelations(t *testing.T) {
	constants := newConstantReader(t)
	for _, limit := range limitRelations {
		expression := regexp.MustCompile(`[a-z]+\.\w+`).ReplaceAllStringFunc(limit.relation, constants.formatValue)
		result, err := types.Eval(token.NewFileSet(), nil, token.NoPos, expression)
		require.NoError(t, err, limit.relation)
		assert.True(t, constant.BoolVal(result.Value), "%s is %s; it must hold so that %s",
			limit.relation, expression, limit.purpose)
	}
}

// constantReader type-checks packages from source, because compiled packages omit unexported constants.
type constantReader struct {
	t *testing.T
	// exportPaths is indexed by import path. sourcePaths and scopes are indexed by package name.
	exportPaths map[string]string
	sourcePaths map[string][]string
	scopes      map[string]*types.Scope
}

func newConstantReader(t *testing.T) *constantReader {
	const template = `{{.ImportPath}}|{{.Export}}|{{.Name}}|{{.Dir}}|{{join .GoFiles " "}}`
	command := harness.NewCommand(t, nil, "go", "list", "-export", "-deps", "-f", template, "./internal/...")
	command.Dir = harness.GetRepositoryRoot()
	r := &constantReader{t, map[string]string{}, map[string][]string{}, map[string]*types.Scope{}}
	for line := range strings.Lines(harness.RequireSuccess(t, command)) {
		fields := strings.Split(line, "|")
		importPath, exportPath, name, directory, fileNames := fields[0], fields[1], fields[2], fields[3], fields[4]
		r.exportPaths[importPath] = exportPath
		if strings.HasPrefix(importPath, "photostore/") {
			for fileName := range strings.FieldsSeq(fileNames) {
				r.sourcePaths[name] = append(r.sourcePaths[name], filepath.Join(directory, fileName))
			}
		}
	}
	return r
}

// formatValue returns the value of the constant PACKAGE.NAME as a literal.
func (r *constantReader) formatValue(qualifiedName string) string {
	packageName, name, _ := strings.Cut(qualifiedName, ".")
	if r.scopes[packageName] == nil {
		r.scopes[packageName] = r.checkPackage(packageName).Scope()
	}
	found, isConstant := r.scopes[packageName].Lookup(name).(*types.Const)
	require.True(r.t, isConstant, "%s is not a constant", qualifiedName)
	return found.Val().ExactString()
}

func (r *constantReader) checkPackage(name string) *types.Package {
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, path := range r.sourcePaths[name] {
		file, err := parser.ParseFile(fileSet, path, nil, 0)
		require.NoError(r.t, err)
		files = append(files, file)
	}
	openExport := func(importPath string) (io.ReadCloser, error) { return os.Open(r.exportPaths[importPath]) }
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", openExport), IgnoreFuncBodies: true}
	checked, err := config.Check(name, fileSet, files, nil)
	require.NoError(r.t, err)
	return checked
}
