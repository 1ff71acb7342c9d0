//go:build linux

package rawsocket

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// ReceivePacket reads the next packet into buffer, and returns it with the files that accompanied it.
func ReceivePacket(socket *net.UnixConn, buffer []byte) (packet []byte, files []*os.File, err error) {
	const maxFileCount, descriptorSize = 2, 4
	control := make([]byte, unix.CmsgSpace(maxFileCount*descriptorSize))
	length, controlLength, _, _, err := socket.ReadMsgUnix(buffer, control)
	if err != nil {
		return nil, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err != nil || len(messages) == 0 {
		return buffer[:length], nil, err
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	for _, descriptor := range descriptors {
		files = append(files, os.NewFile(uintptr(descriptor), "passed file"))
	}
	return buffer[:length], files, err
}
