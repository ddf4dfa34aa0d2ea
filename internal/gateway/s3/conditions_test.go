package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestObjectIsModifiedSinceEveryDateUpToItsHiddenDate(t *testing.T) {
	object := &model.Object{ModifiedAt: 1_750_000_000_000, HiddenDate: 1_750_000_003}
	for date, expected := range map[int64]bool{1_750_000_001: true, 1_750_000_003: true, 1_750_000_004: false} {
		header := time.Unix(date, 0).UTC().Format(http.TimeFormat)
		isModified, err := readConditions{ifModifiedSince: header, isLatest: true}.evaluate(object)
		require.NoError(t, err)
		require.Equal(t, expected, isModified, "date=%d", date)
		_, err = readConditions{ifUnmodifiedSince: header, isLatest: true}.evaluate(object)
		require.Equal(t, expected, err != nil, "date=%d", date)
	}
}

func TestObjectIsModifiedSinceTheDatesThatWereDeletedBeforeAClockReset(t *testing.T) {
	object := &model.Object{ModifiedAt: 1_750_000_000_000}
	deleted := model.DeletedDates{ResetAt: 1_749_999_000, First: 1_750_000_100, Last: 1_750_000_200}
	for date, expected := range map[int64]bool{1_750_000_099: false, 1_750_000_150: true, 1_750_000_201: false} {
		header := time.Unix(date, 0).UTC().Format(http.TimeFormat)
		conditions := readConditions{ifModifiedSince: header, isLatest: true, deletedDates: deleted}
		isModified, err := conditions.evaluate(object)
		require.NoError(t, err)
		require.Equal(t, expected, isModified, "date=%d", date)
		_, err = readConditions{ifUnmodifiedSince: header, isLatest: true, deletedDates: deleted}.evaluate(object)
		require.Equal(t, expected, err != nil, "date=%d", date)
	}
}
