package rpc

import "photostore/internal/cluster/model"

// AllowAny is the Method.RestrictReadOnly of a method that changes nothing and reveals no secret, whatever the request.
func AllowAny[Request any](*Request) bool { return true }

func newReadOnlyError(method string) error {
	return model.Errorf(model.CodeAccessDenied,
		"a read-only credential does not allow this call of %s; use the cluster secret", method)
}

// IsReadOnly reports whether the client has a read-only credential.
func (c *Client) IsReadOnly() bool { return c.credentials.IsReadOnly() }
