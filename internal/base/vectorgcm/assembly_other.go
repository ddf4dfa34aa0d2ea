//go:build !amd64

package vectorgcm

const (
	isSupported        = false
	unsupportedMessage = "vectorgcm: the assembly functions need amd64"
)

func multiplyElement(_, _ *element)                            { panic(unsupportedMessage) }
func hashGroups(*element, *keyPowers, []byte)                  { panic(unsupportedMessage) }
func expandKey(*roundKeys, *[KeySize]byte)                     { panic(unsupportedMessage) }
func encryptGroups(_ *roundKeys, _ *counterBlock, _, _ []byte) { panic(unsupportedMessage) }
