package model

import (
	"slices"
	"strings"
)

// StorageClass is an S3 storage class with instant access. The values are stored, and all but ClassStandard need
// Format6. They are in the order in which S3 lets a lifecycle rule change the class.
type StorageClass uint8

// The storage classes.
const (
	ClassStandard StorageClass = iota
	ClassReducedRedundancy
	ClassStandardIA
	ClassIntelligentTiering
	ClassOneZoneIA
	ClassGlacierIR
	storageClassLimit
)

var storageClassNames = [storageClassLimit]string{
	"STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "INTELLIGENT_TIERING", "ONEZONE_IA", "GLACIER_IR",
}

// ParseStorageClass returns the class with this S3 name, in either case.
func ParseStorageClass(name string) (class StorageClass, isKnown bool) {
	index := slices.Index(storageClassNames[:], strings.ToUpper(name))
	return StorageClass(max(index, 0)), index >= 0
}

// String returns the S3 name. It requires a valid class.
func (c StorageClass) String() string { return storageClassNames[c] }

// IsValid reports whether c is one of the constants.
func (c StorageClass) IsValid() bool { return c < storageClassLimit }

// IsCoded reports whether the large blobs of a version in this class may be stored in stripes. All such classes are
// stored alike.
func (c StorageClass) IsCoded() bool { return c != ClassStandard }
