// Package jsondoc checks the JSON documents of S3 requests.
package jsondoc

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// Validate fails unless data is JSON in which no object has two keys that are equal without regard to case.
// encoding/json keeps only the last of them, which would drop a restriction.
func Validate(data []byte) error {
	if !json.Valid(data) { // This also bounds the depth of the recursion.
		return errors.New("it is not JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return validateValue(decoder)
}

func validateValue(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	foldedKeys := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			key, err := decoder.Token()
			if err != nil {
				return err
			}
			folded := strings.ToLower(strings.ToUpper(key.(string)))
			if foldedKeys[folded] {
				return fmt.Errorf("the key %.64q occurs twice in one object", key)
			}
			foldedKeys[folded] = true
		}
		if err := validateValue(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
