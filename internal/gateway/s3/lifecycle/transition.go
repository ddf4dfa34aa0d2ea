package lifecycle

import (
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

type transition struct {
	Days         *int
	Date         *string
	StorageClass string
	Other        *xmldoc.Unsupported `xml:",any"`
}

type noncurrentTransition struct {
	NoncurrentDays          int
	NewerNoncurrentVersions int `xml:",omitempty"`
	StorageClass            string
	Other                   *xmldoc.Unsupported `xml:",any"`
}

func (r *rule) convertTransitions(converted *model.LifecycleRule) (err error) {
	for _, action := range r.Transitions {
		var current model.Transition
		switch {
		case (action.Days == nil) == (action.Date == nil):
			err = model.Errorf(apierror.MalformedXML,
				"a Transition in rule %q needs exactly one of Days and Date", r.ID)
		case action.Days != nil:
			current.Days = *action.Days
		default:
			current.Date, err = r.parseDate(*action.Date)
		}
		if err == nil {
			err = r.addTransition(converted, current, action.StorageClass)
		}
		if err != nil {
			return err
		}
	}
	for _, action := range r.NoncurrentTransitions {
		noncurrent := model.Transition{
			IsNoncurrent: true, Days: action.NoncurrentDays, NewerNoncurrentVersions: action.NewerNoncurrentVersions,
		}
		if err := r.addTransition(converted, noncurrent, action.StorageClass); err != nil {
			return err
		}
	}
	return nil
}

func (r *rule) addTransition(converted *model.LifecycleRule, action model.Transition, className string) error {
	class, isKnown := model.ParseStorageClass(className)
	switch {
	case className == "":
		return model.Errorf(apierror.MalformedXML, "a transition in rule %q has no StorageClass", r.ID)
	case !isKnown:
		return apierror.Unsupported("a transition to the storage class %.64q", className)
	case class < model.ClassStandardIA:
		return model.Errorf(model.CodeInvalidArgument,
			"rule %q has a transition to %s, which only an upload or a copy can set", r.ID, class)
	case action.Days < 0 || action.Days > maxDayCount:
		return model.Errorf(model.CodeInvalidArgument,
			"a transition in rule %q has %d days, expected 0 to %d", r.ID, action.Days, maxDayCount)
	case action.NewerNoncurrentVersions < 0:
		return model.Errorf(model.CodeInvalidArgument, "NewerNoncurrentVersions in rule %q is negative", r.ID)
	}
	action.Class = class
	converted.Transitions = append(converted.Transitions, action)
	return nil
}
