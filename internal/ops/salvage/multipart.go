package salvage

import (
	"math/big"

	"photostore/internal/cluster/model"
)

// getOriginalSummary returns an object with the entity tag and checksum that the client of u has received.
func (u *upload) getOriginalSummary() *model.Object {
	if u.last.Multipart != nil {
		return u.last.Multipart
	}
	return u.last.Summary
}

// buildMultipartManifest returns the value of Version.Multipart. It is nil for an object of one PUT, and for a copy
// or re-encryption by release 0.3.0, which recorded no parts.
func (u *upload) buildMultipartManifest() *model.Object {
	if u.last == nil || u.getOriginalSummary().PartCount == 0 {
		return nil
	}
	summary := u.getOriginalSummary()
	manifest := &model.Object{MD5: summary.MD5, PartCount: summary.PartCount, Checksum: summary.Checksum}
	if u.last.Upload != 0 {
		manifest.Parts = u.listCompletedParts()
	}
	for _, stored := range u.pieces {
		manifest.Parts = append(manifest.Parts, stored.descriptor.Parts...)
	}
	for _, part := range manifest.Parts {
		manifest.Size += part.Size
	}
	if len(manifest.Parts) != manifest.PartCount || manifest.Size != u.getSize() ||
		manifest.Size != u.last.Summary.Size {
		return nil
	}
	return manifest
}

// listCompletedParts takes a client's multipart upload. A part that was uploaded without the object's checksum
// algorithm gets no checksum.
func (u *upload) listCompletedParts() (parts []model.PartSummary) {
	summaries := map[int]model.Object{}
	for _, stored := range u.pieces {
		if stored.descriptor.Summary != nil {
			summaries[stored.descriptor.PartNumber] = *stored.descriptor.Summary
		}
	}
	numbers := new(big.Int).SetBytes(u.last.CompletedParts)
	for number := range numbers.BitLen() {
		if numbers.Bit(number) == 0 {
			continue
		}
		summary := summaries[number] // Before format 4, an empty part has no blob.
		part := model.PartSummary{Number: number, Size: summary.Size}
		if summary.Checksum.Algorithm == u.last.Summary.Checksum.Algorithm {
			part.Checksum = summary.Checksum.Value
		}
		parts = append(parts, part)
	}
	return parts
}

// selectPartPieces takes a client's multipart upload.
func (u *upload) selectPartPieces(number int) (pieces []*piece) {
	for _, stored := range u.pieces {
		if stored.descriptor.PartNumber == number {
			pieces = append(pieces, stored)
		}
	}
	return pieces
}
