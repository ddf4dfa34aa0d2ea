package admission

import "context"

// The names of the queues that belong to no access key. No access key ID contains a parenthesis.
const (
	// Anonymous is for requests without a signature.
	Anonymous = "(anonymous)"
	// Unverified is for requests that name an access key and are not known to be signed with it.
	Unverified       = "(unverified)"
	resumedQueueName = "(resumed)"
)

// Identity names the queue of the current request on one connection.
type Identity struct {
	// Name is an access key ID whose signature has been verified, Anonymous or Unverified. It is
	// empty until that is known.
	Name string
	// ComputeName is called if a request must wait while Name is empty.
	ComputeName func() string
}

type identityKey struct{}

// WithIdentity returns a context whose requests queue under identity.
func WithIdentity(ctx context.Context, identity *Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, identity)
}

// RecordAccessKey notes that the request of ctx is signed with an access key.
func RecordAccessKey(ctx context.Context, accessKeyID string) {
	identity, isPresent := ctx.Value(identityKey{}).(*Identity)
	if isPresent {
		identity.Name = accessKeyID
	}
}

func getQueueName(ctx context.Context) string {
	identity, isPresent := ctx.Value(identityKey{}).(*Identity)
	if !isPresent {
		return Anonymous
	}
	if identity.Name == "" {
		identity.Name = identity.ComputeName()
	}
	return identity.Name
}
