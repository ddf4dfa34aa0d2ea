package archive

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVerifierFindsDamageToEachFileThatARestoreNeeds(t *testing.T) {
	f := newFixture(t, 7)
	_, publicText, err := GenerateKeys()
	require.NoError(t, err)
	f.writer.publicKey, err = ParsePublicKey(publicText)
	require.NoError(t, err)
	f.runSeconds(9)
	stored := loadChain(f.directory, 1)
	var checker verifier
	now := getTestTime(0)
	verifyChain := func() error {
		return checker.verifyChain(t.Context(), loadChain(f.directory, 1), stored.checkpoints[0], now)
	}
	segments, err := filepath.Glob(filepath.Join(stored.directory, "log-*"))
	require.NoError(t, err)
	indexFiles, err := filepath.Glob(filepath.Join(stored.checkpoints[0].directory, "index", "*"))
	require.NoError(t, err)
	require.Len(t, segments, 3)
	require.NotEmpty(t, indexFiles)

	for index, path := range append(segments, indexFiles...) {
		content := readFile(t, path)
		if len(content) == 0 {
			continue
		}
		isSegment := index < len(segments)
		flipped, truncated := bytes.Clone(content), content[:len(content)/2]
		flipped[len(flipped)/2] ^= 1
		if isSegment {
			first, err := readFrame(bytes.NewReader(content))
			require.NoError(t, err)
			truncated = encodeFrame(first)
		}
		for name, damage := range map[string]func() error{
			"removal":    func() error { return os.Remove(path) },
			"truncation": func() error { return os.WriteFile(path, truncated, fileMode) },
			"overwrite": func() error {
				return errors.Join(os.WriteFile(path, flipped, fileMode), os.Chtimes(path, now, now.Add(time.Second)))
			},
			"bit rot": func() error {
				info, err := os.Stat(path)
				require.NoError(t, err)
				now = now.Add(scrubInterval)
				return errors.Join(os.WriteFile(path, flipped, fileMode), os.Chtimes(path, now, info.ModTime()))
			},
		} {
			require.NoError(t, verifyChain())
			require.NoError(t, damage())
			err := verifyChain()
			require.ErrorContains(t, err, path, name)
			require.Equal(t, isSegment, errors.Is(err, errLogDamaged), name)
			require.NoError(t, os.WriteFile(path, content, fileMode))
		}
	}
}

func TestArchiveWithAGapProvidesItsFormerChainToAnExactRestore(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(2)
	f.writer = nil
	f.runSeconds(2)
	f.startChain(2)
	f.runSeconds(1)
	f.requireRefusal("has no checkpoint", time.Time{})
	f.mayEndEarly = true
	f.requireRestoredIndex(5, time.Time{})
}

func TestRetentionKeepsTheCheckpointBeforeADamagedOne(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(4)
	f.addCheckpoint()
	checkpoints := loadChain(f.directory, 1).checkpoints
	paths, err := filepath.Glob(filepath.Join(checkpoints[1].directory, "index", "MANIFEST-*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var archiver follower
	archiver.Directory, archiver.Logger = f.directory, slog.New(slog.DiscardHandler)
	archiver.Retention = time.Since(getTestTime(60_000))
	flipBitAndApplyRetention := func() {
		content := readFile(t, paths[0])
		content[0] ^= 1
		require.NoError(t, os.WriteFile(paths[0], content, fileMode))
		archiver.applyRetention(t.Context())
	}

	flipBitAndApplyRetention()
	require.DirExists(t, checkpoints[0].directory)
	flipBitAndApplyRetention()
	require.NoDirExists(t, checkpoints[0].directory)
}

func TestRetentionStartsFromTheIntactCheckpointBeforeADamagedOne(t *testing.T) {
	f := newFixture(t, 7)
	for range 2 {
		f.runSeconds(4)
		f.addCheckpoint()
	}
	checkpoints := loadChain(f.directory, 1).checkpoints
	paths, err := filepath.Glob(filepath.Join(checkpoints[2].directory, "index", "MANIFEST-*"))
	require.NoError(t, err)
	content := readFile(t, paths[0])
	content[0] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, fileMode))
	var archiver follower
	archiver.Directory, archiver.Logger = f.directory, slog.New(slog.DiscardHandler)
	archiver.Retention = time.Since(getTestTime(60_000))

	archiver.applyRetention(t.Context())
	require.NoDirExists(t, checkpoints[0].directory)
	require.DirExists(t, checkpoints[1].directory)
}

func TestRetentionVerifiesACheckpointWithoutAChecksumsRecord(t *testing.T) {
	for name, test := range map[string]struct {
		// secondContent, unless empty, replaces each file of the second checkpoint, which has no checksumsRecordName.
		secondContent                    string
		hasDamagedThird, isFirstRetained bool
	}{
		"intact":                  {},
		"intact before damage":    {hasDamagedThird: true},
		"damaged":                 {secondContent: "damage", isFirstRetained: true},
		"damaged before damage":   {secondContent: "damage", hasDamagedThird: true, isFirstRetained: true},
		"encrypted":               {secondContent: agePrefix},
		"encrypted before damage": {secondContent: agePrefix, hasDamagedThird: true, isFirstRetained: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			addCheckpoint := func(content string) (directory string) {
				f.runSeconds(4)
				f.addCheckpoint()
				directory = joinNumberedPath(f.writer.directory, checkpointPrefix, uint64(f.end.Index))
				paths, err := filepath.Glob(filepath.Join(directory, "index", "*"))
				require.NoError(t, err)
				for _, path := range paths {
					if content != "" {
						require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte(content), fileMode)))
					}
				}
				return directory
			}
			first := loadChain(f.directory, 1).checkpoints[0]
			require.NoError(t, os.Remove(filepath.Join(addCheckpoint(test.secondContent), checksumsRecordName)))
			if test.hasDamagedThird {
				addCheckpoint("damage")
			}
			var archiver follower
			archiver.Directory, archiver.Logger = f.directory, slog.New(slog.DiscardHandler)
			archiver.Retention = time.Since(getTestTime(60_000))

			archiver.applyRetention(t.Context())
			require.Equal(t, test.isFirstRetained, loadChain(f.directory, 1).checkpoints[0].index == first.index)
		})
	}
}
