package policy

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"photostore/internal/base/netprefix"
	"photostore/internal/gateway/s3/apierror"
)

// comparison is a set of results of comparing a request's value with a policy's.
type comparison uint8

const (
	less comparison = 1 << iota
	equal
	greater
)

type operator struct {
	valueType    valueType
	accepted     comparison
	isNegated    bool
	hasWildcards bool
	ignoresCase  bool
	// isNullCheck compares the absence of a key of any type with a Boolean.
	isNullCheck bool
}

var operators = map[string]operator{
	"StringEquals":              {},
	"StringNotEquals":           {isNegated: true},
	"StringEqualsIgnoreCase":    {ignoresCase: true},
	"StringNotEqualsIgnoreCase": {ignoresCase: true, isNegated: true},
	"StringLike":                {hasWildcards: true},
	"StringNotLike":             {hasWildcards: true, isNegated: true},
	"ArnEquals":                 {hasWildcards: true},
	"ArnNotEquals":              {hasWildcards: true, isNegated: true},
	"ArnLike":                   {hasWildcards: true},
	"ArnNotLike":                {hasWildcards: true, isNegated: true},
	"IpAddress":                 {valueType: typeAddress},
	"NotIpAddress":              {valueType: typeAddress, isNegated: true},
	"Bool":                      {valueType: typeBool, accepted: equal},
	"Null":                      {valueType: typeBool, accepted: equal, isNullCheck: true},
	"NumericEquals":             {valueType: typeNumber, accepted: equal},
	"NumericNotEquals":          {valueType: typeNumber, accepted: equal, isNegated: true},
	"NumericLessThan":           {valueType: typeNumber, accepted: less},
	"NumericLessThanEquals":     {valueType: typeNumber, accepted: less | equal},
	"NumericGreaterThan":        {valueType: typeNumber, accepted: greater},
	"NumericGreaterThanEquals":  {valueType: typeNumber, accepted: greater | equal},
	"DateLessThan":              {valueType: typeDate, accepted: less},
	"DateLessThanEquals":        {valueType: typeDate, accepted: less | equal},
	"DateGreaterThan":           {valueType: typeDate, accepted: greater},
	"DateGreaterThanEquals":     {valueType: typeDate, accepted: greater | equal},
}

// condition is one operator applied to one key. It has the list of values that suits the operator's type.
type condition struct {
	operator
	key conditionKey
	// needsAllValues requires every value of the key to pass, and not only one.
	needsAllValues bool
	// holdsIfAbsent is the result for a request without the key.
	holdsIfAbsent bool

	templates []template
	networks  []netip.Prefix
	numbers   []int64
}

// scalar is a JSON string, number or Boolean.
type scalar struct {
	text     string
	isString bool
}

func (s *scalar) UnmarshalJSON(data []byte) error {
	s.text, s.isString = string(data), strings.ContainsRune(`"n{[`, rune(data[0]))
	if s.isString {
		s.text = ""
		return json.Unmarshal(data, &s.text)
	}
	return nil
}

func (p *parser) parseConditions(blocks map[string]json.RawMessage) (conditions []condition, err error) {
	for _, name := range slices.Sorted(maps.Keys(blocks)) {
		base, isKnown := parseOperator(name)
		if !isKnown {
			return nil, apierror.Unsupported("the policy Condition operator %.64q", name)
		}
		var valuesByKey map[string]oneOrMany[scalar]
		if json.Unmarshal(blocks[name], &valuesByKey) != nil || len(valuesByKey) == 0 {
			return nil, newMalformedError("the policy Condition %s must map keys to values", name)
		}
		for _, keyName := range slices.Sorted(maps.Keys(valuesByKey)) {
			parsed := base
			parsed.key, isKnown = parseKey(keyName)
			if !isKnown {
				return nil, apierror.Unsupported("the policy Condition key %.64q", keyName)
			}
			// A string operator can compare the text of any value, except that an address or a time has several.
			isComparable := parsed.valueType == parsed.key.valueType || parsed.isNullCheck ||
				(parsed.valueType == typeString && parsed.key.valueType == typeBool)
			if !isComparable {
				return nil, newMalformedError("the policy Condition %s does not apply to %s", name, keyName)
			}
			for _, value := range valuesByKey[keyName] {
				if err := p.addValue(&parsed, value); err != nil {
					return nil, err
				}
			}
			isFormat4 := (name == "StringEquals" || name == "StringLike") &&
				(parsed.key.kind == keyPrefix || parsed.key.kind == keyDelimiter)
			p.policy.needsFormat6 = p.policy.needsFormat6 || !isFormat4
			conditions = append(conditions, parsed)
		}
	}
	return conditions, nil
}

// parseOperator returns a condition without its key and values.
func parseOperator(name string) (parsed condition, isKnown bool) {
	name, isForAll := strings.CutPrefix(name, "ForAllValues:")
	name, isForAny := strings.CutPrefix(name, "ForAnyValue:")
	name, isOptional := strings.CutSuffix(name, "IfExists")
	parsed.operator, isKnown = operators[name]
	parsed.needsAllValues = isForAll || (parsed.isNegated && !isForAny)
	parsed.holdsIfAbsent = isOptional || parsed.needsAllValues
	hasModifier := isForAll || isForAny || isOptional
	return parsed, isKnown && (!isForAll || !isForAny) && (!parsed.isNullCheck || !hasModifier)
}

func (p *parser) addValue(parsed *condition, value scalar) error {
	p.policy.needsFormat6 = p.policy.needsFormat6 || !value.isString
	switch parsed.valueType {
	case typeString:
		text, err := p.parseTemplate(value.text, parsed.hasWildcards)
		parsed.templates = append(parsed.templates, text)
		return err
	case typeAddress:
		network, err := netprefix.Parse(value.text)
		if err != nil {
			return newMalformedError("the policy Condition value %v", err)
		}
		parsed.networks = append(parsed.networks, network)
		return nil
	}
	number, isValid := parseNumber(parsed.valueType, value.text)
	if !isValid {
		expected := map[valueType]string{
			typeBool: "true or false", typeNumber: "an integer", typeDate: "an RFC 3339 time",
		}
		return newMalformedError("the policy Condition value %.64q is not %s", value.text, expected[parsed.valueType])
	}
	parsed.numbers = append(parsed.numbers, number)
	return nil
}

// parseNumber maps the values of an ordered type to integers.
func parseNumber(valueType valueType, text string) (number int64, isValid bool) {
	switch valueType {
	case typeBool:
		if strings.EqualFold(text, "true") {
			return 1, true
		}
		return 0, strings.EqualFold(text, "false")
	case typeDate:
		instant, err := time.Parse(time.RFC3339, text)
		return instant.UnixMilli(), err == nil
	}
	number, err := strconv.ParseInt(text, 10, 64)
	return number, err == nil
}

func (c *condition) holdsFor(request *Request) bool {
	if c.valueType == typeAddress && request.Client.Address.IsValid() {
		containsClient := func(network netip.Prefix) bool { return network.Contains(request.Client.Address) }
		return slices.ContainsFunc(c.networks, containsClient) != c.isNegated
	}
	var storage [1]string
	values := request.appendValues(storage[:0], &c.key)
	if c.isNullCheck {
		isListingKey := c.key.kind == keyPrefix || c.key.kind == keyDelimiter
		return c.matchesValue(nil, strconv.FormatBool(len(values) == 0 || (isListingKey && values[0] == "")))
	}
	if len(values) == 0 {
		return c.holdsIfAbsent
	}
	for _, value := range values {
		if passes := c.matchesValue(&request.Caller, value) != c.isNegated; passes != c.needsAllValues {
			return passes
		}
	}
	return c.needsAllValues
}

// matchesValue ignores isNegated.
func (c *condition) matchesValue(caller *Caller, value string) bool {
	if c.valueType != typeString {
		actual, isValid := parseNumber(c.valueType, value)
		return isValid && slices.ContainsFunc(c.numbers, func(expected int64) bool {
			return c.accepted&(less<<(cmp.Compare(actual, expected)+1)) != 0
		})
	}
	for index := range c.templates {
		if c.ignoresCase {
			text, isDefined := c.templates[index].expandVariables(caller)
			if isDefined && strings.EqualFold(text, value) {
				return true
			}
		} else if c.templates[index].matchesText(caller, value) {
			return true
		}
	}
	return false
}

// excludesPublic reports whether only named callers or networks can meet the condition. The bounds on the size of a
// network are those of Amazon S3.
func (c *condition) excludesPublic() bool {
	if c.isNegated || c.holdsIfAbsent || c.isNullCheck {
		return false
	}
	if c.key.kind == keySourceIP {
		return !slices.ContainsFunc(c.networks, func(network netip.Prefix) bool {
			return network.Bits() < network.Addr().BitLen()/4
		})
	}
	return c.key.kind.identifiesCaller() && !slices.ContainsFunc(c.templates, func(value template) bool {
		return !value.isFixed() || strings.EqualFold(value.texts[0], new(Caller).GetUserID())
	})
}
