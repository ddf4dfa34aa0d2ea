package commit

// Call is a request to another process. Package logclient maps the type of Request to its method in package wire.
type Call struct {
	Address string
	Request any
	// Done receives a pointer to the method's response, or an error, exactly once and within a few seconds.
	// It is nil for a message without a response.
	Done func(response any, err error)
}

// Network starts a call and does not block.
type Network func(Call)

func startCall[Response any](network Network, address string, request any, done func(*Response, error)) {
	network(Call{Address: address, Request: request, Done: func(response any, err error) {
		typed, _ := response.(*Response)
		done(typed, err)
	}})
}
