package undo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestUndoRefusesTheListedTimeOfAVersion(t *testing.T) {
	x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
	x.now = x.now.Add(time.Second)
	listedTime := x.now.Truncate(time.Second)
	x.putObject("photo")
	expected, _ := x.readState("photo")
	x.now = x.now.Add(time.Second)
	x.deleteObject("photo", model.LatestVersion)

	options := Options{Bucket: "photos", Time: listedTime, RefusesListedTime: true}
	_, err := Run(t.Context(), x, options)
	require.ErrorContains(t, err, "give 2027-01-08T00:00:01.999Z to keep")
	// The listed time of a delete marker takes back the delete.
	x.runUndo(Options{Time: listedTime.Add(time.Second), RefusesListedTime: true})
	actual, _ := x.readState("photo")
	require.Equal(t, expected, actual)
}
