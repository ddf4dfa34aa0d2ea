package metanode

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const objectCommandLogInterval = 10 * time.Second

// logAdminBatch logs each command of an operator's batch with its outcome. before is the map from before
// the proposal. proposalError means that the batch may or may not have been applied.
func (n *node) logAdminBatch(request *wire.CommitRequest, before *ring.Map, encodedResult []byte, proposalError error) {
	var batch indexcmd.Batch
	if codec.Unmarshal(request.Batch, &batch) != nil {
		return // The state machine refuses it.
	}
	var result indexcmd.BatchResult
	if proposalError == nil {
		proposalError = codec.Unmarshal(encodedResult, &result)
	}
	objectCommandCounts := map[string]int{}
	for position := range batch.Commands {
		if update := batch.Commands[position].UpdateMirror; update != nil && !update.Forget {
			continue
		}
		if command := &batch.Commands[position]; isObjectCommand(command) {
			objectCommandCounts[getOperationName(command)]++
			continue
		}
		var outcome string
		switch {
		case proposalError != nil:
			outcome = "unknown: " + proposalError.Error()
		case result.Error != nil:
			outcome = "refused: " + result.Error.Error()
		case position < len(result.Results) && result.Results[position].Error != nil:
			outcome = "refused: " + result.Results[position].Error.Error()
		default:
			outcome = "done"
		}
		action, details := describeCommand(&batch.Commands[position], before)
		n.logger.Info("admin action", "action", action, "details", details, "operator", request.Operator, "outcome",
			outcome)
	}
	if len(objectCommandCounts) > 0 {
		n.objectCommandLog.Do(func() {
			n.logger.Info("admin action", "action", "ChangeObjects", "details", fmt.Sprint(objectCommandCounts),
				"operator", request.Operator)
		})
	}
}

// isObjectCommand reports whether command belongs to one object. A salvage or an undo commits millions
// of those, and their keys must not outlive the objects, so only a sample of the batches is logged.
func isObjectCommand(command *indexcmd.Command) bool {
	effect := command.GetEffect()
	isPurge := command.Maintenance != nil && command.Maintenance.PurgeLostBlobs != nil
	return effect.Key != "" || effect.ChangesUploads || isPurge
}

// describeCommand returns the name of the command's operation and its arguments. Commands can hold
// secrets, so only the arguments that are selected here are logged.
func describeCommand(command *indexcmd.Command, placementMap *ring.Map) (action, details string) {
	action = getOperationName(command)
	switch {
	case command.MapChange != nil:
		return getOperationName(command.MapChange), describeMapChange(command.MapChange, placementMap)
	case command.UpdateSettings != nil:
		var assignments []string
		for field, value := range reflect.ValueOf(*command.UpdateSettings).Fields() {
			if !value.IsZero() {
				assignments = append(assignments, fmt.Sprint(field.Name, "=", reflect.Indirect(value)))
			}
		}
		return action, strings.Join(assignments, " ")
	case command.UpdateMirror != nil:
		return action, fmt.Sprintf("forget=%q", command.UpdateMirror.Report.Name)
	case command.UpdateDestination != nil:
		update := command.UpdateDestination
		return action, fmt.Sprintf("name=%q store=%t remove=%t forced=%t discard=%d clear_loss=%t",
			update.Name, update.Store != nil, update.Remove, update.IsForced, update.DiscardCount, update.ClearLoss)
	case command.UpdateGateways != nil:
		return action, fmt.Sprint("forget=", command.UpdateGateways.Forget)
	case command.CreateAccessKey != nil:
		key := command.CreateAccessKey
		if key.Role != nil {
			return action, fmt.Sprintf("id=%s role=%q", key.ID, *key.Role)
		}
		return action, fmt.Sprintf("id=%s name=%q rights=%v prefixes=%q", key.ID, key.Name, key.Rights, key.Prefixes)
	case command.UpdateAccessKey != nil:
		update, _ := json.Marshal(command.UpdateAccessKey) // It holds no secret, and only types that JSON has.
		return action, string(update)
	case command.RevokeAccessKey != nil:
		return action, "id=" + *command.RevokeAccessKey
	}
	return action, ""
}

// getOperationName returns the name of the first field that is set in the struct that union points to.
func getOperationName(union any) string {
	for field, value := range reflect.ValueOf(union).Elem().Fields() {
		if !value.IsZero() {
			return field.Name
		}
	}
	return ""
}

// describeMapChange names the nodes of a change.
func describeMapChange(change *ring.Change, placementMap *ring.Map) string {
	if placementMap == nil {
		return "" // The cluster is not initialized.
	}
	ids := slices.Concat(change.Retire, change.CancelRetirement, change.Forget)
	var words []string
	if change.SetWeight != nil {
		ids = append(ids, change.SetWeight.Node)
		words = append(words, fmt.Sprint("weight=", change.SetWeight.Weight))
	}
	if change.Maintenance != nil {
		ids = append(ids, change.Maintenance.Nodes...)
		words = append(words, fmt.Sprint("for=", change.Maintenance.Duration))
	}
	if change.SetReplicaCount != nil {
		words = append(words, fmt.Sprint("replicas=", *change.SetReplicaCount))
	}
	for _, id := range ids {
		if node := placementMap.GetNode(id); node != nil {
			words = append(words, node.Name)
		} else {
			words = append(words, fmt.Sprint("id=", id))
		}
	}
	return strings.Join(words, " ")
}
