package s3

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
	"photostore/internal/gateway/session"
	"photostore/internal/gateway/sigv4"
)

const (
	stsNamespace = "https://sts.amazonaws.com/doc/2011-06-15/"
	// maxSessionPolicySize bounds a session policy without its whitespace, since every request carries it.
	maxSessionPolicySize = 2048
	// maxSessionScanCount bounds the time of a decision, since a session's holder chooses both its policy and its keys.
	maxSessionScanCount = 32
)

var (
	roleARNPattern     = regexp.MustCompile(`^arn:[\w-]+:[\w-]+:[\w-]*:[\w-]*:(?:[!-~]{1,512}/)?([\w+=,.@-]{1,64})$`)
	sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)
)

// stsAction is an operation of STS. serve adds the content of the element that holds its result.
type stsAction struct {
	// parameters are those besides Action and Version. Any other would not be enforced.
	parameters []string
	isSigned   bool
	serve      func(*Handler, *request, url.Values, *xmldoc.Builder) error
}

var stsActions = map[string]stsAction{
	"GetCallerIdentity": {isSigned: true, serve: (*Handler).getCallerIdentity},
	"AssumeRole": {isSigned: true, serve: (*Handler).assumeRole,
		parameters: []string{"RoleArn", "RoleSessionName", "DurationSeconds", "Policy"}},
	"AssumeRoleWithWebIdentity": {serve: (*Handler).assumeRoleWithWebIdentity,
		parameters: []string{"RoleArn", "RoleSessionName", "DurationSeconds", "Policy", "WebIdentityToken"}},
}

// serveSTS answers a call of the AWS query API, whose parameters are in a form or in the URL.
func (h *Handler) serveSTS(r *request) error {
	body, err := h.receiveDocument(r, maxSettingsSize)
	if err != nil {
		return err
	}
	parameters, err := url.ParseQuery(string(body) + "&" + r.URL.RawQuery)
	if err != nil {
		return model.Errorf(apierror.ValidationError, "the parameters are not URL-encoded: %.200q", err)
	}
	name := parameters.Get("Action")
	action, isKnown := stsActions[name]
	if !isKnown {
		return apierror.Unsupported("the IAM or STS action %.64q", name)
	}
	r.operation = &operation{name: name}
	if action.isSigned {
		if err := h.authenticateSTSCall(r, body); err != nil {
			return err
		}
	}
	if err := r.chargeRequest(); err != nil {
		return err
	}
	for parameter, values := range parameters {
		if len(values) > 1 {
			return model.Errorf(apierror.ValidationError, "the parameter %.64q occurs twice", parameter)
		}
		if parameter != "Action" && parameter != "Version" && !slices.Contains(action.parameters, parameter) {
			return apierror.Unsupported("%s with the parameter %.64q", name, parameter)
		}
	}
	document := xmldoc.NewBuilderInNamespace(name+"Response", stsNamespace)
	document.Open(name + "Result")
	if err := action.serve(h, r, parameters, document); err != nil {
		return err
	}
	document.Close(name + "Result")
	document.Open("ResponseMetadata")
	document.AddText("RequestId", r.requestID)
	document.Close("ResponseMetadata")
	r.setHeader("x-amzn-RequestId", r.requestID)
	r.writeBody(http.StatusOK, "text/xml", document.Finish())
	return nil
}

func (h *Handler) authenticateSTSCall(r *request, body []byte) (err error) {
	if r.signer, err = newSigner(sigv4.ParseSTSRequest(r.Request, body)); err != nil {
		return err
	}
	if r.signature == nil {
		return model.Errorf(apierror.MissingAuthenticationToken, "%s needs a signature", r.operation.name)
	}
	r.Body = replacedBody{bytes.NewReader(body), r.Body}
	if err = h.resolveRequest(r); err == nil {
		err = h.verifyRequest(r, "")
	}
	if code := model.CodeOf(err); code == apierror.InvalidAccessKeyID || code == apierror.InvalidToken {
		return model.Errorf(apierror.InvalidClientTokenID, "%v", err)
	} else if err != nil {
		return err
	}
	return r.markAuthenticated()
}

func (h *Handler) getCallerIdentity(r *request, _ url.Values, document *xmldoc.Builder) error {
	arn, userID := r.accessKey.GetARN(), r.accessKey.ID
	if r.token != nil {
		arn, userID = r.token.GetARN(), formatSessionID(&r.token.Claims)
	}
	document.AddText("Arn", arn)
	document.AddText("UserId", userID)
	document.AddText("Account", model.AccountID)
	return nil
}

func formatSessionID(claims *session.Claims) string {
	return claims.ParentID + ":" + cmp.Or(claims.Subject, claims.SessionName)
}

func (h *Handler) assumeRole(r *request, parameters url.Values, document *xmldoc.Builder) error {
	if r.token != nil {
		return model.Errorf(apierror.AccessDenied, "a session cannot call AssumeRole; sign with a permanent access key")
	}
	claims, duration, err := parseSessionRequest(parameters)
	if err != nil {
		return err
	}
	return h.issueSession(r, claims, cmp.Or(duration, model.DefaultSessionDuration), document)
}

func (h *Handler) assumeRoleWithWebIdentity(r *request, parameters url.Values, document *xmldoc.Builder) error {
	claims, duration, err := parseSessionRequest(parameters)
	if err != nil {
		return err
	}
	resolution, err := h.index.Resolve(r.Context(), model.RoleIDPrefix+claims.RoleName, "", "", model.LatestVersion)
	if err != nil {
		return err
	}
	parent := resolution.AccessKey
	if parent == nil || parent.Role == nil {
		return model.Errorf(apierror.AccessDenied, "the role %q does not exist", claims.RoleName)
	}
	slot := admission.GetSlot(r.Context())
	slot.BeginWait() // A slow issuer must not delay other requests.
	claims.Subject, err = h.identities.VerifyToken(
		r.Context(), parent.Role, parameters.Get("WebIdentityToken"), time.Now())
	slot.EndWait()
	if err != nil {
		return err
	}
	if duration > parent.Role.MaxDuration {
		return model.Errorf(apierror.ValidationError, "DurationSeconds is %.0f, and the limit of the role is %.0f",
			duration.Seconds(), parent.Role.MaxDuration.Seconds())
	}
	r.accessKey, r.isAuthenticated = parent, true
	document.AddText("SubjectFromWebIdentityToken", claims.Subject)
	document.AddText("Audience", parent.Role.Audience)
	document.AddText("Provider", parent.Role.Issuer)
	duration = cmp.Or(duration, min(model.DefaultSessionDuration, parent.Role.MaxDuration))
	return h.issueSession(r, claims, duration, document)
}

// parseSessionRequest returns the duration zero if the request has none. MinIO's clients may omit the role and the
// session's name.
func parseSessionRequest(parameters url.Values) (claims session.Claims, duration time.Duration, err error) {
	claims.RoleName, claims.SessionName = "session", cmp.Or(parameters.Get("RoleSessionName"), "session")
	if arn := parameters.Get("RoleArn"); arn != "" {
		match := roleARNPattern.FindStringSubmatch(arn)
		if match == nil {
			return claims, 0, model.Errorf(apierror.ValidationError,
				"RoleArn must have the form arn:aws:iam::ACCOUNT:role/NAME, not %.200q", arn)
		}
		claims.RoleName = match[1]
	}
	if !sessionNamePattern.MatchString(claims.SessionName) {
		return claims, 0, model.Errorf(apierror.ValidationError,
			"RoleSessionName must be 2 to 64 letters, digits or characters of _+=,.@-, not %.100q", claims.SessionName)
	}
	if parameters.Has("DurationSeconds") {
		seconds, err := strconv.ParseUint(parameters.Get("DurationSeconds"), 10, 31)
		duration = time.Duration(seconds) * time.Second
		if err != nil || duration < model.MinSessionDuration || duration > model.MaxSessionDuration {
			return claims, 0, model.Errorf(apierror.ValidationError, "DurationSeconds must be %.0f to %.0f, not %.64q",
				model.MinSessionDuration.Seconds(), model.MaxSessionDuration.Seconds(),
				parameters.Get("DurationSeconds"))
		}
	}
	// An empty Policy is an error. Were it taken as absent, the session would get all rights.
	if parameters.Has("Policy") {
		claims.Policy, err = compactSessionPolicy(parameters.Get("Policy"))
	}
	return claims, duration, err
}

func compactSessionPolicy(text string) (string, error) {
	var compact bytes.Buffer
	if err := json.Compact(&compact, []byte(text)); err != nil || text != strings.ToValidUTF8(text, "") {
		return "", model.Errorf(apierror.MalformedPolicyDocument, "the session policy is not JSON in UTF-8")
	}
	if compact.Len() > maxSessionPolicySize {
		return "", model.Errorf(apierror.PackedPolicyTooLarge,
			"the session policy has %d bytes without whitespace, and the limit is %d",
			compact.Len(), maxSessionPolicySize)
	}
	parsed, err := policy.ParseIdentityPolicy(compact.Bytes())
	if err == nil && parsed.CountScans() > maxSessionScanCount {
		return "", model.Errorf(apierror.PackedPolicyTooLarge,
			"the wildcards of the session policy need %d scans, and the limit is %d: a text between two * needs one, "+
				"and a text with a ? after a * needs one for each byte", parsed.CountScans(), maxSessionScanCount)
	}
	if model.CodeOf(err) == apierror.MalformedPolicy {
		err = model.Errorf(apierror.MalformedPolicyDocument, "%v", err)
	}
	return compact.String(), err
}

// issueSession adds the credentials of a new session of the request's access key.
func (h *Handler) issueSession(
	r *request, claims session.Claims, duration time.Duration, document *xmldoc.Builder,
) error {
	if err := h.requireFormat6("temporary credentials"); err != nil {
		return err
	}
	claims.ExpiresAt = time.Now().Add(duration).Unix()
	credentials := session.IssueCredentials(r.accessKey, &claims)
	r.loggedSession = cmp.Or(claims.Subject, claims.SessionName)
	document.Open("Credentials")
	document.AddText("AccessKeyId", credentials.AccessKeyID)
	document.AddText("SecretAccessKey", credentials.Secret)
	document.AddText("SessionToken", credentials.Token)
	document.AddText("Expiration", time.Unix(claims.ExpiresAt, 0).UTC().Format(time.RFC3339))
	document.Close("Credentials")
	document.Open("AssumedRoleUser")
	document.AddText("AssumedRoleId", formatSessionID(&claims))
	document.AddText("Arn", claims.GetARN())
	document.Close("AssumedRoleUser")
	return nil
}
