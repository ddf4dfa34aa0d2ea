package simulation

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// configState is the part of the configuration that the gateways change, from a log index on.
type configState struct {
	index model.LogIndex
	// document is the bucket's tags. secret is the temporary access key's, or empty if that is revoked.
	document, secret string
}

func (o *oracle) getNewestConfig() configState { return o.configs[len(o.configs)-1] }

// observeConfigCommand takes a successful command of any kind.
func (o *oracle) observeConfigCommand(command *indexcmd.Command) {
	config := o.getNewestConfig()
	switch {
	case command.UpdateBucket != nil:
		config.document = string(command.UpdateBucket.Document)
	case command.CreateAccessKey != nil:
		config.secret = command.CreateAccessKey.Secret
	case command.RevokeAccessKey != nil:
		config.secret = ""
	default:
		return
	}
	config.index = o.lastIndex
	o.configs = append(o.configs, config)
	o.observeChange()
}

// checkConfig requires records that were current at startIndex or later (P2).
func (o *oracle) checkConfig(startIndex model.LogIndex, accessKeyID string, resolution metaclient.Resolution) {
	if o.isHistoryAbandoned {
		return
	}
	document, secret := string(resolution.Bucket.Documents[model.DocumentTags]), ""
	if resolution.AccessKey != nil {
		secret = resolution.AccessKey.Secret
	}
	for _, config := range slices.Backward(o.configs) {
		if config.document == document && (config.secret == secret || accessKeyID != temporaryKeyID) {
			return
		}
		if config.index <= startIndex {
			reportViolation("P2: a lookup that began at log index %d returned the bucket's document %q and the "+
				"secret %q of %s; expected %+v or newer",
				startIndex, document, secret, accessKeyID, config)
		}
	}
}
