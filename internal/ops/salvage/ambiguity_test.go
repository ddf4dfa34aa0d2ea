package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFindAmbiguity(t *testing.T) {
	type versions = []*model.Object
	restored := versions{{Version: lastRestoredID, ModifiedAt: backupTime}}
	noFailure := model.Pair{Name: noFailureHeader, Value: "true"}
	first := buildUpload(6000, noFailure, model.Pair{Name: etagHeader, Value: "first"})
	slow := buildUpload(9000, noFailure, model.Pair{Name: requestAgeHeader, Value: "3s"})
	update := buildUpload(6001, noFailure, model.Pair{Name: ifMatchHeader, Value: "first"})
	for name, test := range map[string]struct {
		uploads, existing versions
		expected          Ambiguity
	}{
		"one overwrite":                {versions{first}, restored, ""},
		"sequential uploads":           {versions{first, buildUpload(9000, noFailure)}, nil, ""},
		"concurrent uploads":           {versions{first, buildUpload(6001, noFailure)}, nil, AmbiguityConcurrent},
		"slow upload":                  {versions{first, slow}, nil, AmbiguityConcurrent},
		"conditional update":           {versions{first, update}, nil, ""},
		"new key before format 4":      {versions{buildUpload(6000)}, nil, ""},
		"overwrite before format 4":    {versions{buildUpload(6000)}, restored, AmbiguityUnverified},
		"two uploads before format 4":  {versions{buildUpload(6000), buildUpload(9000)}, nil, AmbiguityUnverified},
		"older upload before format 4": {versions{buildUpload(backupTime - 1)}, restored, ""},
	} {
		target := targetKey{versions: test.existing, lastRestoredID: lastRestoredID}
		require.Equal(t, test.expected, findAmbiguity(test.uploads, target, planCopies(test.uploads, target)), name)
	}
}
