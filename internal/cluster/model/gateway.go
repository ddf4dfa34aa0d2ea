package model

// MaxGatewayCount bounds the gateways that the index remembers.
const MaxGatewayCount = 1024

// GatewayID identifies a gateway across its restarts. Several gateways of one host may share a name.
type GatewayID struct {
	Name    string `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint"`
}
