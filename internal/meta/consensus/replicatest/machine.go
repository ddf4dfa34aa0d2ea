// Package replicatest provides a small state machine for tests of the Raft driver.
package replicatest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const stateName = "state"

type state struct {
	Position model.AppliedPosition
	Lineage  int
	Values   []string
}

// Machine is a replica.StateMachine that keeps the list of all proposals. The result of a proposal
// is the length of the list in decimal. Only Sync, Install and StartLineage write to the disk.
type Machine struct {
	fileSystem vfs.FS
	directory  string

	mutex sync.Mutex
	state state
}

// Open loads the machine from directory, which exists.
func Open(fileSystem vfs.FS, directory string) (*Machine, error) {
	machine := &Machine{fileSystem: fileSystem, directory: directory}
	if err := machine.load(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return machine, nil
}

// GetValues returns the applied proposals.
func (m *Machine) GetValues() []string { return m.getState().Values }

// GetLineage returns the number of restores.
func (m *Machine) GetLineage() int { return m.getState().Lineage }

// GetPosition implements replica.StateMachine.
func (m *Machine) GetPosition() model.AppliedPosition { return m.getState().Position }

// StartApply implements replica.StateMachine.
func (*Machine) StartApply([]model.Proposal, model.AppliedPosition) error { return nil }

// Apply implements replica.StateMachine.
func (m *Machine) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := make([][]byte, len(proposals))
	for index, proposal := range proposals {
		m.state.Values = append(m.state.Values, string(proposal.Data))
		results[index] = []byte(strconv.Itoa(len(m.state.Values)))
	}
	m.state.Position = position
	return results, nil
}

// Sync implements replica.StateMachine.
func (m *Machine) Sync() error { return m.store(m.directory, m.getState()) }

// Checkpoint implements replica.StateMachine.
func (m *Machine) Checkpoint(directory string) (model.AppliedPosition, error) {
	if err := m.fileSystem.MkdirAll(directory, 0o700); err != nil {
		return model.AppliedPosition{}, err
	}
	current := m.getState()
	return current.Position, m.store(directory, current)
}

// Install implements replica.StateMachine.
func (m *Machine) Install(directory string) error {
	if err := m.load(directory); err != nil {
		return err
	}
	return errors.Join(m.Sync(), m.fileSystem.RemoveAll(directory))
}

// StartLineage implements replica.StateMachine.
func (m *Machine) StartLineage(position model.AppliedPosition, _ model.RestoreKind) error {
	m.mutex.Lock()
	m.state.Position = position
	m.state.Lineage++
	m.mutex.Unlock()
	return m.Sync()
}

// PrepareChecksum implements replica.StateMachine.
func (m *Machine) PrepareChecksum() func(context.Context) (uint64, error) {
	values := m.GetValues()
	return func(context.Context) (uint64, error) { return uint64(model.ComputeCRC(codec.Marshal(values))), nil }
}

func (m *Machine) getState() state {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.state
	current.Values = slices.Clip(current.Values)
	return current
}

func (m *Machine) load(directory string) error {
	file, err := m.fileSystem.Open(m.fileSystem.PathJoin(directory, stateName))
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state{}
	return codec.Unmarshal(data, &m.state)
}

func (m *Machine) store(directory string, stored state) error {
	path := m.fileSystem.PathJoin(directory, stateName)
	file, err := m.fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(codec.Marshal(stored))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(m.fileSystem.Rename(path+".new", path), fsync.SyncDirectory(m.fileSystem, directory))
}

// Verifier implements checkpoint.Verifier.
type Verifier struct{}

// VerifyFile accepts every file, because VerifyPosition reads the only one.
func (Verifier) VerifyFile(context.Context, vfs.FS, string) error { return nil }

// VerifyPosition implements checkpoint.Verifier.
func (Verifier) VerifyPosition(fileSystem vfs.FS, directory string, logIndex model.LogIndex) error {
	machine, err := Open(fileSystem, directory)
	if err == nil && machine.GetPosition().Index != logIndex {
		err = fmt.Errorf("the checkpoint is at log index %d, expected %d", machine.GetPosition().Index, logIndex)
	}
	return err
}

// ListEffects implements replica.StateMachine.
func (*Machine) ListEffects(model.Proposal) []indexcmd.Effect {
	return []indexcmd.Effect{{IsGlobal: true}}
}
