package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

// The gateway only translates Object Lock. The index enforces it, in apply/object_lock.go.

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	bypassHeader      = "X-Amz-Bypass-Governance-Retention"

	lockEnabled = "Enabled"
	// maxRetentionYear is the last that RFC 3339 can express.
	maxRetentionYear = 9999
)

// parseRetentionMode and parseLegalHold fail with code, which S3 chooses by where the text came from.
func parseRetentionMode(text string, code model.Code) (model.RetentionMode, error) {
	for _, mode := range []model.RetentionMode{model.RetentionGovernance, model.RetentionCompliance} {
		if text == mode.String() {
			return mode, nil
		}
	}
	return 0, model.Errorf(code, "the retention mode must be GOVERNANCE or COMPLIANCE, not %.64q", text)
}

func parseLegalHold(text string, code model.Code) (model.LegalHold, error) {
	for _, hold := range []model.LegalHold{model.LegalHoldOn, model.LegalHoldOff} {
		if text == hold.String() {
			return hold, nil
		}
	}
	return 0, model.Errorf(code, "the legal hold must be ON or OFF, not %.64q", text)
}

// parseRetention returns no retention if both texts are empty.
func parseRetention(modeText, dateText string, now time.Time, code model.Code) (model.Retention, error) {
	if modeText == "" && dateText == "" {
		return model.Retention{}, nil
	}
	mode, err := parseRetentionMode(modeText, code)
	if err != nil {
		return model.Retention{}, err
	}
	date, err := time.Parse(time.RFC3339, dateText)
	if err != nil || date.UTC().Year() > maxRetentionYear {
		return model.Retention{}, model.Errorf(code,
			"the retain-until date must have the form 2030-01-31T00:00:00Z, not %.64q", dateText)
	}
	if !date.After(now) {
		return model.Retention{}, model.Errorf(model.CodeInvalidArgument,
			"the retain-until date %.64s must be in the future", dateText)
	}
	return model.Retention{Mode: mode, RetainUntil: date.UnixMilli()}, nil
}

// parseObjectLock returns the lock that the headers or form fields of an upload ask for.
func (h *Handler) parseObjectLock(r *request, header http.Header) (lock model.ObjectLock, err error) {
	if header[lockModeHeader] == nil && header[retainUntilHeader] == nil && header[legalHoldHeader] == nil {
		return lock, nil
	}
	getValue := func(name string) string { return strings.Join(header[name], ",") }
	lock.Retention, err = parseRetention(
		getValue(lockModeHeader), getValue(retainUntilHeader), time.Now(), model.CodeInvalidArgument)
	if text := getValue(legalHoldHeader); text != "" && err == nil {
		lock.LegalHold, err = parseLegalHold(text, model.CodeInvalidArgument)
	}
	if err != nil || lock == (model.ObjectLock{}) {
		return lock, err
	}
	r.logLock(lock)
	return lock, cmp.Or(h.authorizeObjectLock(r, lock), r.bucket.RequireLock())
}

func (h *Handler) authorizeObjectLock(r *request, lock model.ObjectLock) error {
	if lock.Retention.Mode != model.RetentionNone {
		if err := r.requireLockAction(policy.PutObjectRetention, lock); err != nil {
			return err
		}
	}
	if lock.LegalHold == model.LegalHoldOn {
		return r.requireLockAction(policy.PutObjectLegalHold, lock)
	}
	return nil
}

// requireLockAction shows lock to the conditions of a policy, as the headers of an upload.
func (r *request) requireLockAction(action policy.Action, lock model.ObjectLock) error {
	header := http.Header{legalHoldHeader: {lock.LegalHold.String()}}
	if retention := lock.Retention; retention.Mode != model.RetentionNone {
		header.Set(lockModeHeader, retention.Mode.String())
		header.Set(retainUntilHeader, retention.FormatDate())
	}
	return r.requireAccess(policy.Access{Action: action, Key: r.key, Header: header})
}

// updateLock commits update, which sets the parts of lock that the request's operation is for.
func (h *Handler) updateLock(r *request, lock model.ObjectLock, update indexcmd.UpdateObject) error {
	r.logLock(lock)
	if err := r.requireLockAction(r.operation.action, lock); err != nil {
		return err
	}
	return h.commitUpdate(r, update, http.StatusOK)
}

// mayBypassGovernance ignores the header of a caller without the right, which then matters only for a locked version.
func (h *Handler) mayBypassGovernance(r *request, key string) bool {
	isAllowed := r.bucket.Lock.IsEnabled && strings.EqualFold(r.getHeader(bypassHeader), "true") &&
		r.requireAction(policy.BypassGovernanceRetention, key) == nil
	if isAllowed {
		r.loggedLock = "bypass"
	}
	return isAllowed
}

// logLock adds lock to the request's line in the request log.
func (r *request) logLock(lock model.ObjectLock) {
	words := strings.Fields(r.loggedLock)
	if retention := lock.Retention; retention.Mode != model.RetentionNone {
		words = append(words, retention.Mode.String(), retention.FormatDate())
	}
	if lock.LegalHold != model.LegalHoldNone {
		words = append(words, "legal_hold="+lock.LegalHold.String())
	}
	r.loggedLock = strings.Join(words, " ")
}

// setLockHeaders describes the lock of the request's object to a caller who may read it.
func (h *Handler) setLockHeaders(r *request) {
	lock := r.object.Lock
	retention := lock.Retention
	if retention.Mode != model.RetentionNone && r.mayRead(policy.GetObjectRetention, r.bucket, r.object) {
		r.setHeader(strings.ToLower(lockModeHeader), retention.Mode.String())
		r.setHeader(strings.ToLower(retainUntilHeader), retention.FormatDate())
	}
	if lock.LegalHold != model.LegalHoldNone && r.mayRead(policy.GetObjectLegalHold, r.bucket, r.object) {
		r.setHeader(strings.ToLower(legalHoldHeader), lock.LegalHold.String())
	}
}

// requireLockSetting fails unless the version of the request has the named setting.
func (r *request) requireLockSetting(name string, isSet func(model.ObjectLock) bool) error {
	if err := cmp.Or(r.bucket.RequireLock(), r.requireObject()); err != nil {
		return err
	}
	if !isSet(r.object.Lock) {
		return model.Errorf(apierror.NoSuchObjectLockConfiguration, "this version of the key %q has no %s", r.key, name)
	}
	return nil
}

func (h *Handler) getObjectRetention(r *request) error {
	hasRetention := func(lock model.ObjectLock) bool { return lock.Retention.Mode != model.RetentionNone }
	if err := r.requireLockSetting("retention", hasRetention); err != nil {
		return err
	}
	document := xmldoc.NewBuilder("Retention", 0)
	document.AddText("Mode", r.object.Lock.Retention.Mode.String())
	document.AddText("RetainUntilDate", r.object.Lock.Retention.FormatDate())
	return r.writeDocument(document)
}

func (h *Handler) getObjectLegalHold(r *request) error {
	hasLegalHold := func(lock model.ObjectLock) bool { return lock.LegalHold != model.LegalHoldNone }
	if err := r.requireLockSetting("legal hold", hasLegalHold); err != nil {
		return err
	}
	document := xmldoc.NewBuilder("LegalHold", 0)
	document.AddText("Status", r.object.Lock.LegalHold.String())
	return r.writeDocument(document)
}

// putObjectRetention removes the retention if the document is empty.
func (h *Handler) putObjectRetention(r *request) error {
	var document struct {
		XMLName               xml.Name `xml:"Retention"`
		Mode, RetainUntilDate string
		Other                 *xmldoc.Unsupported `xml:",any"`
	}
	if err := cmp.Or(h.readXML(r, maxSettingsSize, &document), r.bucket.RequireLock()); err != nil {
		return err
	}
	retention, err := parseRetention(document.Mode, document.RetainUntilDate, time.Now(), apierror.MalformedXML)
	if err != nil {
		return err
	}
	update := indexcmd.UpdateObject{Retention: &retention, BypassesGovernance: h.mayBypassGovernance(r, r.key)}
	return h.updateLock(r, model.ObjectLock{Retention: retention}, update)
}

func (h *Handler) putObjectLegalHold(r *request) error {
	var document struct {
		XMLName xml.Name `xml:"LegalHold"`
		Status  string
		Other   *xmldoc.Unsupported `xml:",any"`
	}
	if err := cmp.Or(h.readXML(r, maxSettingsSize, &document), r.bucket.RequireLock()); err != nil {
		return err
	}
	hold, err := parseLegalHold(document.Status, apierror.MalformedXML)
	if err != nil {
		return err
	}
	return h.updateLock(r, model.ObjectLock{LegalHold: hold}, indexcmd.UpdateObject{LegalHold: hold})
}

func parseBucketLock(data []byte) (lock model.BucketLock, err error) {
	var document struct {
		XMLName           xml.Name `xml:"ObjectLockConfiguration"`
		ObjectLockEnabled string
		Rule              *struct {
			DefaultRetention struct {
				Mode        string
				Days, Years *int
				Other       *xmldoc.Unsupported `xml:",any"`
			}
			Other *xmldoc.Unsupported `xml:",any"`
		}
		Other *xmldoc.Unsupported `xml:",any"`
	}
	if err := xmldoc.Parse(data, &document); err != nil {
		return lock, err
	}
	if document.ObjectLockEnabled != lockEnabled {
		return lock, model.Errorf(apierror.MalformedXML,
			"ObjectLockEnabled must be Enabled, not %.64q; Object Lock cannot be disabled", document.ObjectLockEnabled)
	}
	if lock.IsEnabled = true; document.Rule == nil {
		return lock, nil
	}
	defaults := document.Rule.DefaultRetention
	if (defaults.Days == nil) == (defaults.Years == nil) {
		return lock, model.Errorf(apierror.MalformedXML, "DefaultRetention must have either Days or Years")
	}
	if lock.DefaultMode, err = parseRetentionMode(defaults.Mode, apierror.MalformedXML); err != nil {
		return lock, err
	}
	lock.DefaultDays, lock.DefaultYears = *cmp.Or(defaults.Days, new(0)), *cmp.Or(defaults.Years, new(0))
	if lock.DefaultDays+lock.DefaultYears < 1 ||
		lock.DefaultDays > model.MaxRetentionDays || lock.DefaultYears > model.MaxRetentionYears {
		return lock, model.Errorf(apierror.InvalidRetentionPeriod,
			"the default retention must be 1 to %d days or 1 to %d years, not %d",
			model.MaxRetentionDays, model.MaxRetentionYears, lock.DefaultDays+lock.DefaultYears)
	}
	return lock, nil
}

func (h *Handler) putBucketLock(r *request) error {
	data, err := h.readDocument(r, maxSettingsSize)
	if err != nil {
		return err
	}
	lock, err := parseBucketLock(data)
	if err = cmp.Or(err, h.requireFormat6("Object Lock")); err != nil {
		return err
	}
	return h.updateBucket(r, &indexcmd.UpdateBucket{Bucket: r.bucket.ID, Lock: &lock}, http.StatusOK)
}

func (h *Handler) getBucketLock(r *request) error {
	lock := r.bucket.Lock
	if !lock.IsEnabled {
		return r.newMissingDocumentError("Object Lock", apierror.ObjectLockConfigurationNotFound)
	}
	document := xmldoc.NewBuilder("ObjectLockConfiguration", 0)
	document.AddText("ObjectLockEnabled", lockEnabled)
	if lock.DefaultMode != model.RetentionNone {
		document.AddMarkup("<Rule><DefaultRetention>")
		document.AddText("Mode", lock.DefaultMode.String())
		if lock.DefaultDays > 0 {
			document.AddInteger("Days", int64(lock.DefaultDays))
		} else {
			document.AddInteger("Years", int64(lock.DefaultYears))
		}
		document.AddMarkup("</DefaultRetention></Rule>")
	}
	return r.writeDocument(document)
}

// applyLockHeader gives a new bucket Object Lock, and with it versioning, if CreateBucket asks for that.
func (h *Handler) applyLockHeader(r *request, bucket *model.Bucket) error {
	switch text := r.getHeader("X-Amz-Bucket-Object-Lock-Enabled"); strings.ToLower(text) {
	case "", "false":
		return nil
	case "true":
		bucket.Lock.IsEnabled, bucket.Versioning = true, model.VersioningEnabled
		return h.requireFormat6("Object Lock")
	default:
		return model.Errorf(model.CodeInvalidArgument,
			"x-amz-bucket-object-lock-enabled must be true or false, not %.64q", text)
	}
}
