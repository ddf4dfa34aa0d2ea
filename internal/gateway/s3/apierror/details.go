package apierror

import "errors"

// Detail is an element of an error document beside its code and message. Clients branch on some of them.
type Detail struct{ Name, Value string }

type detailedError struct {
	error
	details []Detail
}

func (e *detailedError) Unwrap() error { return e.error }

// WithDetails returns err with further elements for its error document.
func WithDetails(err error, details ...Detail) error { return &detailedError{err, details} }

// ListDetails returns what WithDetails has added to err.
func ListDetails(err error) []Detail {
	if detailed, isDetailed := errors.AsType[*detailedError](err); isDetailed {
		return detailed.details
	}
	return nil
}
