package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadTCPInfo is unix.GetsockoptTCPInfo without an allocation, and without telling the Go scheduler.
func ReadTCPInfo(descriptor uintptr, info *unix.TCPInfo) error {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// IsClosedByPeer reports whether the socket has received a FIN or a reset, or cannot be polled.
func IsClosedByPeer(descriptor uintptr) bool {
	event, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
	errno := unix.EINTR
	for errno == unix.EINTR {
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&event)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	return errno != 0 || event.Revents != 0
}
