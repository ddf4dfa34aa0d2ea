package apply

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) updateGateways(command *indexcmd.UpdateGateways) {
	gateways := slices.DeleteFunc(slices.Clone(t.Gateways),
		func(id model.GatewayID) bool { return slices.Contains(command.Forget, id) })
	for _, id := range command.Add {
		if !slices.Contains(gateways, id) {
			gateways = append(gateways, id)
		}
	}
	t.Gateways = gateways[max(0, len(gateways)-model.MaxGatewayCount):]
	t.setRecord(rows.TableGateways.EncodePrefix(), t.Gateways)
}
