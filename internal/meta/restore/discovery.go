package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/logclient"
)

const (
	// discoveryTimeout bounds the wait for the first data node, and for the log nodes that hold the end of the log.
	discoveryTimeout = 20 * time.Second
	// announcementPeriod is the time in which every running data node announces itself.
	announcementPeriod = wire.AnnouncementDelay + 2*wire.AnnouncementInterval
	pollInterval       = 50 * time.Millisecond
)

// ErrUnknownEnd means that too few log nodes have answered.
var ErrUnknownEnd = errors.New("cannot find the end of the recovery log")

// errPrecedesLog means that the backup has a format without a recovery log, and that its disks have none either.
var errPrecedesLog = errors.New("the cluster never had a recovery log")

// discovery is what a rebuild has learned of the cluster.
type discovery struct {
	cluster model.ClusterID
	// formerMap and formerFormat belong to the backup or checkpoint. formerMap is nil before one is open.
	formerMap    *ring.Map
	formerFormat model.Format
	reader       logchain.Reader
	// keyedDisks have been asked for their keys.
	keyedDisks []logchain.Disk
	evidence   logchain.Evidence
	// announcedAt is the time by which every running data node has announced itself.
	announcedAt time.Time
}

// addIndex takes the keys of a backup, which the disks may hold only under a lost secret.
func (r *rebuild) addIndex(former *index.Index) {
	state := former.GetState()
	r.cluster, r.formerMap, r.formerFormat = state.Cluster, former.GetMap(), state.Format
	r.reader.Keys = append(r.reader.Keys, former.ListDataKeys()...)
}

// listDisks prefers the address that a disk has announced to a recorded one.
func (r *rebuild) listDisks() (disks []logchain.Disk) {
	addresses := map[model.DiskID]string{}
	if r.formerMap != nil {
		for node := range r.formerMap.Nodes() {
			addresses[node.Disk] = node.Address
		}
	}
	if r.end != nil {
		for _, node := range slices.Concat(r.end.Nodes.Nodes, r.end.NextNodes.Nodes) {
			addresses[node.Disk] = node.Address
		}
	}
	for _, announced := range r.ListDisks() {
		if announced.Cluster == r.cluster {
			addresses[announced.Disk] = announced.Address
		}
	}
	for _, id := range slices.Sorted(maps.Keys(addresses)) {
		disks = append(disks, logchain.Disk{ID: id, Address: addresses[id]})
	}
	return disks
}

func (r *rebuild) refreshDisks(ctx context.Context) {
	if r.reader.Disks = r.listDisks(); !slices.Equal(r.reader.Disks, r.keyedDisks) {
		r.keyedDisks = r.reader.Disks
		r.reader.LoadKeys(ctx)
	}
}

func (r *rebuild) waitForCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	for r.cluster == 0 {
		var refusal error
		announced := slices.DeleteFunc(slices.Clone(r.ListDisks()), func(disk wire.DiskAnnouncement) bool {
			err := r.CheckCluster(disk.Cluster)
			if err != nil {
				refusal = fmt.Errorf("data node at %s: %w", disk.Address, err)
			}
			return err != nil
		})
		if len(announced) == 0 {
			if wait.Sleep(ctx, pollInterval) != nil {
				return errors.Join(errors.New("no data node of the cluster has contacted the first metadata node; "+
					"start the data nodes with its address in --meta"), refusal)
			}
			continue
		}
		for _, other := range announced {
			if other.Cluster != announced[0].Cluster {
				return fmt.Errorf("the data nodes at %s and %s belong to different clusters; stop the wrong one",
					announced[0].Address, other.Address)
			}
		}
		r.cluster = announced[0].Cluster
	}
	return nil
}

// findEnd sets r.end, unless it is known. It seals nothing.
func (r *rebuild) findEnd(ctx context.Context) error {
	if r.end != nil {
		return nil
	}
	r.OnProgress("searching the data nodes for the end of the recovery log")
	if err := r.waitForCluster(ctx); err != nil {
		return err
	}
	if r.precedesLog(ctx) {
		return errPrecedesLog
	}
	if r.AcceptsLoss {
		r.waitForAnnouncements(ctx)
	}
	r.collectEvidence(ctx)
	err := r.searchEnd(ctx, logclient.Finder.ReadEnd)
	if err != nil && r.precedesLog(ctx) {
		return errPrecedesLog // The data nodes have started meanwhile.
	} else if r.AcceptsLoss {
		if r.end = r.findLatestKnownEnd(ctx); r.end != nil {
			r.reader.KnownSegments, err = r.evidence.ListSegments(r.end.Lineage), nil
		}
	}
	if err == nil && r.CheckEnd != nil {
		err = r.CheckEnd(ctx, r.end)
	}
	return err
}

func (r *rebuild) waitForAnnouncements(ctx context.Context) {
	_ = wait.Sleep(ctx, time.Until(r.announcedAt)) // The next step reports the end of ctx.
}

func (r *rebuild) collectEvidence(ctx context.Context) {
	r.reader.Disks = r.listDisks()
	r.reader.CollectEvidence(ctx, r.cluster, &r.evidence)
}

// endSearch is a method of logclient.Finder.
type endSearch func(logclient.Finder, context.Context) (*recoverylog.FrameHeader, error)

// searchEnd replaces r.end by the result of search, unless that fails.
func (r *rebuild) searchEnd(ctx context.Context, search endSearch) error {
	end, err := r.runSearch(ctx, search)
	if err == nil {
		r.end = end
	}
	return err
}

func (r *rebuild) runSearch(ctx context.Context, search endSearch) (*recoverylog.FrameHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	end, err := search(logclient.Finder{
		Transport: r.Transport, Cluster: r.cluster, Newest: r.evidence.Newest,
		ListKeys: func() []model.DataKey { return r.reader.Keys },
		ListAddresses: func() (addresses []string) {
			for _, disk := range r.listDisks() {
				addresses = append(addresses, disk.Address)
			}
			return addresses
		},
	}, ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUnknownEnd, err.Error())
	}
	return end, nil
}

// verifyEnd asks every data node that placementMap names or that has announced itself, and then reads the end again.
func (r *rebuild) verifyEnd(ctx context.Context, placementMap *ring.Map) error {
	r.OnProgress("asking every data node whether the recovery log ends later")
	r.formerMap = placementMap
	r.waitForAnnouncements(ctx)
	for deadline := time.Now().Add(discoveryTimeout); ; {
		r.collectEvidence(ctx)
		r.doubtfulNodes = logchain.ListDoubtfulNodes(placementMap, r.evidence.HasDisk)
		if r.doubtfulNodes == nil || r.GivesUpSilentNodes || time.Now().After(deadline) {
			break
		} else if err := wait.Sleep(ctx, wire.AnnouncementInterval); err != nil {
			return err
		}
	}
	if err := r.searchEnd(ctx, logclient.Finder.ReadEnd); err != nil {
		return err
	}
	return r.evidence.CheckEnd(r.end)
}

// findLatestKnownEnd needs no quorum, and no log directory. The result may be nil.
func (r *rebuild) findLatestKnownEnd(ctx context.Context) *recoverylog.FrameHeader {
	r.collectEvidence(ctx)
	found := cmp.Or(r.end, r.evidence.Newest)
	if anchor := r.evidence.FindNewestAnchor(); anchor.EndsAfter(found) {
		return anchor
	}
	return found
}

// precedesLog reports whether the backup precedes model.Format5, every data node that it has as up answers, and
// none that answers has a frame or an anchor, or has lost a log directory.
func (r *rebuild) precedesLog(ctx context.Context) bool {
	if r.formerMap == nil || r.formerFormat >= model.Format5 {
		return false
	}
	evidenceCtx := ctx // A silent node can use up the period, and the others' anchors must still be read.
	ctx, cancel := context.WithTimeout(ctx, announcementPeriod)
	defer cancel()
	for ctx.Err() == nil {
		r.reader.Disks = r.listDisks()
		newest, answered := r.reader.FindNewestFrame(ctx, r.cluster)
		r.collectEvidence(evidenceCtx)
		isSilent := func(node *ring.Node) bool {
			return !node.Health.IsDown && node.State != ring.NodeRetired && !slices.Contains(answered, node.Disk)
		}
		hasLog := newest != nil || r.evidence.MayHaveLog()
		if hasLog || !slices.ContainsFunc(slices.Collect(r.formerMap.Nodes()), isSilent) {
			return !hasLog
		}
		_ = wait.Sleep(ctx, pollInterval) // The loop ends with ctx.
	}
	return false
}

// retryWithMoreDisks repeats read after logchain.ErrGap for as long as further disks appear.
func (r *rebuild) retryWithMoreDisks(ctx context.Context, read func() error) error {
	for hasWaited := false; ; hasWaited = true {
		r.refreshDisks(ctx)
		err := read()
		if !errors.Is(err, logchain.ErrGap) || (!hasWaited && wait.Sleep(ctx, announcementPeriod) != nil) ||
			slices.Equal(r.reader.Disks, r.listDisks()) {
			return err
		}
	}
}
