package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdlestEndpointsTakeTurns(t *testing.T) {
	c := &client{endpoints: []*endpoint{{}, {}, {}}}
	c.endpoints[1].activeCount.Add(1)
	require.Equal(t, []uint64{0, 2, 2}, []uint64{
		c.findIdlestEndpoint(0), c.findIdlestEndpoint(1), c.findIdlestEndpoint(2),
	})
}
