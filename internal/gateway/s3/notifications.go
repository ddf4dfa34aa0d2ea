package s3

import (
	"net/http"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/notification"
)

func (h *Handler) getNotifications(r *request) error {
	document := r.bucket.Documents[model.DocumentNotification]
	if document == nil {
		document = notification.BuildEmptyDocument()
	}
	r.writeBody(http.StatusOK, "application/xml", document)
	return nil
}

func (h *Handler) putNotifications(r *request) error {
	data, err := h.readDocument(r, notification.MaxSize)
	if err != nil {
		return err
	}
	if err := h.requireFormat6("a notification configuration"); err != nil {
		return err
	}
	update := &indexcmd.UpdateBucket{Bucket: r.bucket.ID, DocumentKind: model.DocumentNotification}
	if update.Notifications, update.Document, err = notification.Parse(data); err != nil {
		return err
	}
	return h.updateBucket(r, update, http.StatusOK)
}
