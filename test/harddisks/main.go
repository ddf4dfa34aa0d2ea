//go:build linux

// Command harddisks mounts file systems on emulated hard disks, for tests and benchmarks of any store.
// docs/bench.md describes its use. It requires root, /dev/fuse and loop devices.
//
// Each disk is a loop device over a FUSE file, which a child process serves from memory with the timing of
// package diskmodel. The parent evicts the page cache. One process cannot do both: if it were killed during an
// eviction, it would wait forever for its own device. The child unmounts the disks when the parent exits.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"
)

type options struct {
	Directory        string        `arg:"" type:"path" help:"Parent of the mount points disk-N, and of the files control/disk-N/{counters,slowdown,stall}."`
	Count            int           `default:"6" help:"Number of disks."`
	SizeMiB          int           `name:"size-mib" default:"4096" help:"Size of each disk. Its written part is held in memory."`
	Profile          string        `default:"simple" enum:"simple,reordering,ssd" help:"Timing model: simple, reordering or ssd."`
	FileSystem       string        `default:"xfs" enum:"xfs,ext4" help:"File system: xfs or ext4."`
	EvictionInterval time.Duration `default:"500ms" help:"Period at which the files' pages leave the page cache. 0 keeps them."`
	TraceDirectory   string        `type:"existingdir" help:"Directory that receives disk-N.trace, with a line for each request."`
	Serve            bool          `hidden:""`
}

func (o options) getMountPoint(index int) string {
	return filepath.Join(o.Directory, formatDiskName(index))
}

func formatDiskName(index int) string { return fmt.Sprint("disk-", index+1) }

func main() {
	var parsed options
	command := kong.Parse(&parsed, kong.Description(
		"Mount emulated hard disks with a slowdown of 0, print \"ready\", and unmount them on SIGTERM or SIGINT."))
	if parsed.Serve {
		command.FatalIfErrorf(serveDisks(parsed, func() {
			fmt.Println("ready")
			_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the parent has exited.
		}))
		return
	}
	command.FatalIfErrorf(superviseDisks(parsed))
}

func superviseDisks(parsed options) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	child := exec.Command("/proc/self/exe", append(os.Args[1:], "--serve")...)
	child.Stderr, child.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, child.Start()); err != nil {
		return err
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return child.Wait()
	}
	fmt.Print(line)
	var evictors sync.WaitGroup
	for index := range parsed.Count {
		evictors.Go(func() {
			for ticks := time.Tick(parsed.EvictionInterval); ; {
				select {
				case <-ticks:
					evictPages(parsed.getMountPoint(index))
				case <-ctx.Done():
					return
				}
			}
		})
	}
	evictors.Wait()
	return errors.Join(input.Close(), child.Wait())
}

// evictPages ignores errors, because the store creates and removes files meanwhile.
//
// It leaves files of one page. No server evicts a page that it uses every second, and an eviction also writes it back.
func evictPages(directory string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err != nil || info.Size() <= 4096 {
			return nil
		}
		if descriptor, err := unix.Open(path, unix.O_RDONLY, 0); err == nil {
			_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
			_ = unix.Close(descriptor)
		}
		return nil
	})
}
