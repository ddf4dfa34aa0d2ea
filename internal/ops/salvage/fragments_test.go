package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/seal"
)

func TestFragmentHasOnlyTheFailureOfItsRequest(t *testing.T) {
	pieces := []*piece{
		{descriptor: &seal.Descriptor{Transfer: 1}},
		{descriptor: &seal.Descriptor{Transfer: 2}},
		{descriptor: &seal.Descriptor{Transfer: 2, Failure: model.CodePreconditionFailed}},
	}
	fragments := []*upload{newFragment(pieces[0]), newFragment(pieces[1])}
	markFailedFragments(fragments, pieces)
	require.Empty(t, fragments[0].failure)
	require.Equal(t, model.CodePreconditionFailed, fragments[1].failure)
}

func TestCollectedCopiesOfAFragmentCountForItsUpload(t *testing.T) {
	placementMap, err := ring.NewMap(16, 3)
	require.NoError(t, err)
	placementMap = ringtest.ApplyChange(t, placementMap, ring.Change{Register: ringtest.NewRegistrations(1, 3)})
	s := &salvager{placementMap: placementMap}
	completion := &seal.Descriptor{Transfer: 1, Upload: 1, Summary: &model.Object{}}
	buildPiece := func(node model.NodeID) *piece {
		return &piece{descriptor: completion, records: []record{{Nodes: []model.NodeID{node}}}}
	}
	fragment := &model.Object{Attributes: encodeFragmentDescriptor(*completion)}
	fragment.Attributes.Headers = setHeader(fragment.Attributes.Headers,
		copiesHeader, s.listCopyNames(newFragment(buildPiece(1)))[0])
	stored := storedFragments{versions: map[string][]*model.Object{formatOrigin(completion): {fragment}}}
	for node, expected := range map[model.NodeID]bool{1: true, 2: false} {
		pieces := s.addFragments([]*piece{buildPiece(node)}, stored)
		require.Equal(t, expected, s.lacksCopies(newObject(completion, pieces)), "node=%d", node)
	}
}
