package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

const maxDeleteCount = 1000

func (h *Handler) deleteObject(r *request) error {
	condition, err := r.parseWriteCondition()
	if err != nil {
		return err
	}
	command := &indexcmd.DeleteObject{Target: r.getTarget(), Version: r.version, Condition: condition}
	command.BypassesGovernance = h.mayBypassGovernance(r, r.key)
	result, err := h.index.CommitFor(r.Context(), r.requester, indexcmd.Command{DeleteObject: command})
	if err != nil {
		return err
	}
	if err := checkDeletion(command, result); err != nil {
		return err
	}
	r.loggedEffect = describeDeletion(command, result)
	if result.IsDeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
		r.setHeader(versionHeader, r.formatVersionID(result.Version, result.IsNullVersion))
	} else if r.version != model.LatestVersion {
		r.setHeader(versionHeader, r.query.GetValue("versionId"))
	}
	return r.writeStatus(http.StatusNoContent)
}

// checkDeletion returns the command's error. As in S3, a conditional delete that found nothing has one.
func checkDeletion(command *indexcmd.DeleteObject, result indexcmd.CommandResult) error {
	switch {
	case result.Error != nil:
		return result.Error
	case command.Condition.IfMatch != "" && result.Version == 0:
		return checkExists(nil, command.Target.Key, command.Version)
	}
	return nil
}

// deleteList is the body of DeleteObjects.
type deleteList struct {
	XMLName xml.Name      `xml:"Delete"`
	Entries []deleteEntry `xml:"Object"`
	Quiet   bool
	Other   *xmldoc.Unsupported `xml:",any"`
}

type deleteEntry struct {
	Key string
	// An empty VersionId or ETag is an error. Were it taken as absent, the entry would delete more.
	VersionID *string `xml:"VersionId"`
	ETag      *string
	Other     *xmldoc.Unsupported `xml:",any"`
}

func (e *deleteEntry) buildCommand(
	codec *model.IDCodec, bucket model.BucketID,
) (command *indexcmd.DeleteObject, err error) {
	command = &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: bucket, Key: e.Key}}
	if e.Key == "" {
		return nil, model.Errorf(model.CodeInvalidArgument, "the key is empty")
	}
	if e.VersionID != nil {
		command.Version, err = parseVersionID(codec, *e.VersionID)
		if err != nil {
			return nil, model.Errorf(model.CodeNoSuchVersion, "%s", err)
		}
	}
	if e.ETag != nil {
		command.Condition.IfMatch, err = parseIfMatch(*e.ETag)
		if err != nil {
			return nil, err
		}
	}
	return command, validateKey(e.Key)
}

func (h *Handler) deleteObjects(r *request) error {
	body, err := h.receiveDocument(r, maxListDocumentSize)
	if err != nil {
		return err
	}
	permit, err := admission.AcquireAndCharge(r.Context(), h.deletionGate, estimateDeletionCost(body))
	if err != nil {
		return err
	}
	defer permit.Release()
	if err := r.reserveParsedMemory(body); err != nil {
		return err
	}
	var list deleteList
	if err := xmldoc.Parse(body, &list); err != nil {
		return err
	}
	if count := len(list.Entries); count == 0 || count > maxDeleteCount {
		return model.Errorf(apierror.MalformedXML, "DeleteObjects takes 1 to %d keys, not %d", maxDeleteCount, count)
	}
	document := xmldoc.NewBuilder("DeleteResult", 0)
	commands := make([]indexcmd.Command, 0, len(list.Entries))
	// entryIndexes gives the position in list.Entries of each command.
	entryIndexes := make([]int, 0, len(list.Entries))
	// Refused keys cost the client almost nothing, so they share one line of the request log.
	var refused logSubject
	for index, entry := range list.Entries {
		command, err := entry.buildCommand(r.getIDCodec(), r.bucket.ID)
		if err == nil {
			command.Condition.IfReversible = r.isIrreversibleChangeForbidden()
			command.BypassesGovernance = h.mayBypassGovernance(r, entry.Key)
			err = r.requireAction(policy.DeleteObject.ForVersion(command.Version), entry.Key)
		}
		logged := logSubject{key: entry.Key, version: *cmp.Or(entry.VersionID, new("")), err: err}
		if err != nil {
			if refused.keyCount == 0 {
				refused = logged
			}
			refused.keyCount++
			entry.addError(document, err)
			continue
		}
		r.loggedDeletions = append(r.loggedDeletions, logged)
		commands, entryIndexes = append(commands, indexcmd.Command{DeleteObject: command}), append(entryIndexes, index)
	}
	if refused.keyCount > 0 {
		r.loggedDeletions = append(r.loggedDeletions, refused)
	}
	results, err := h.index.CommitAllFor(r.Context(), r.requester, commands)
	permit.Release() // A slow client must not hold it.
	if err != nil {
		return err
	}
	var requestError error
	for index, result := range results {
		entry, logged := &list.Entries[entryIndexes[index]], &r.loggedDeletions[index]
		logged.err = checkDeletion(commands[index].DeleteObject, result)
		if logged.err != nil {
			entry.addError(document, logged.err)
			_, status := apierror.Classify(logged.err)
			if status >= http.StatusInternalServerError || logged.err.Error() == indexcmd.ErrAccessKeyRevoked.Message {
				requestError = logged.err
			}
			continue
		}
		logged.effect = describeDeletion(commands[index].DeleteObject, result)
		if result.IsDeleteMarker {
			logged.version = r.formatVersionID(result.Version, result.IsNullVersion)
		}
		if !list.Quiet {
			entry.addResult(r, document, result)
		}
	}
	// Clients retry a failed request, but many never read the errors in a 200.
	if requestError != nil {
		return requestError
	}
	return r.writeDocument(document)
}

// addName truncates invalid values, so that the size of the response is bounded.
func (e *deleteEntry) addName(document *xmldoc.Builder) {
	document.AddText("Key", fmt.Sprintf("%.*s", model.MaxKeySize+1, e.Key))
	if e.VersionID != nil {
		document.AddText("VersionId", fmt.Sprintf("%.128s", *e.VersionID))
	}
}

func (e *deleteEntry) addResult(r *request, document *xmldoc.Builder, result indexcmd.CommandResult) {
	document.Open("Deleted")
	e.addName(document)
	if result.IsDeleteMarker {
		document.AddBool("DeleteMarker", true)
		document.AddText("DeleteMarkerVersionId", r.formatVersionID(result.Version, result.IsNullVersion))
	}
	document.Close("Deleted")
}

func (e *deleteEntry) addError(document *xmldoc.Builder, err error) {
	document.Open("Error")
	e.addName(document)
	code, _ := apierror.Classify(err)
	document.AddText("Code", string(code))
	document.AddText("Message", err.Error())
	document.Close("Error")
}
