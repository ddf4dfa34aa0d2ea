package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"os/user"
	"regexp"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"photostore/internal/base/textfile"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// secretFlags authenticate to a cluster.
type secretFlags struct {
	SecretFile string    `required:"" env:"PHOTOSTORE_SECRET_FILE" type:"path" placeholder:"FILE" help:"File that holds the cluster secret, or a read-only credential."`
	ClusterID  clusterID `name:"cluster-id" env:"PHOTOSTORE_CLUSTER_ID" placeholder:"ID" help:"Refuse any other cluster, even if it has the same secret. Both init and status print the ID."`
}

func (f *secretFlags) loadCredentials() (*rpc.Credentials, error) {
	return f.loadWatchedCredentials(slog.Default())
}

// clusterID is a flag value of 16 hexadecimal digits. An empty value is zero, which allows any cluster.
type clusterID model.ClusterID

func (id *clusterID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if len(text) > 0 && (err != nil || value == 0 || len(text) != 16) {
		return fmt.Errorf("%q is not a cluster ID, which has 16 hexadecimal digits", text)
	}
	*id = clusterID(value)
	return nil
}

// addressList is a flag value of comma-separated HOST:PORT elements. A repeated flag adds to it.
type addressList []string

func (l *addressList) Decode(decoding *kong.DecodeContext) error {
	var text string
	if err := decoding.Scan.PopValueInto("addresses", &text); err != nil {
		return err
	}
	addresses, err := parseAddresses(text)
	*l = append(*l, addresses...)
	return err
}

// parseAddresses refuses an element that can never answer, which would stay unnoticed while another one does.
func parseAddresses(text string) (addresses []string, _ error) {
	for element := range strings.SplitSeq(text, ",") {
		address := textfile.TrimValue(element)
		if address == "" {
			continue
		}
		host, port, err := net.SplitHostPort(address)
		number, portErr := strconv.ParseUint(port, 10, 16)
		if err != nil || portErr != nil || number == 0 || !hostPattern.MatchString(host) {
			return nil, fmt.Errorf("%q is not an address, expected HOST:PORT with commas between several", address)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// hostPattern matches a name, an IP address with an optional zone, and the empty name of this host.
var hostPattern = regexp.MustCompile(`^[\w.:%-]*$`)

// clusterFlags locate a cluster and authenticate to it.
type clusterFlags struct {
	Meta addressList `required:"" env:"PHOTOSTORE_META" placeholder:"HOST:PORT" help:"Addresses of the metadata nodes, comma-separated."`
	secretFlags
}

// loadCredentials serves a command that calls the nodes of --meta directly. It fails if one is of another cluster.
func (f *clusterFlags) loadCredentials() (*rpc.Credentials, error) {
	credentials, err := f.secretFlags.loadCredentials()
	if err != nil || f.ClusterID == 0 {
		return credentials, err
	}
	client := metaclient.New(metaclient.Config{Addresses: f.Meta, Credentials: credentials})
	defer client.Close()
	return credentials, client.CheckAddressClusters(context.Background())
}

// connect returns a client of the metadata nodes, which the caller closes.
func (f *clusterFlags) connect() (*metaclient.Client, error) { return f.connectClient(false) }

// connectForObjects is connect for a command that reads or writes blobs, and so needs the current map.
func (f *clusterFlags) connectForObjects() (*metaclient.Client, error) { return f.connectClient(true) }

func (f *clusterFlags) connectClient(followsMap bool) (*metaclient.Client, error) {
	credentials, err := f.secretFlags.loadCredentials() // The client checks the cluster of each answer.
	if err != nil {
		return nil, err
	}
	client := metaclient.New(metaclient.Config{
		Addresses: f.Meta, Credentials: credentials, Operator: getOperator(), FollowMap: followsMap,
	})
	if err := f.checkSecret(client); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

// getOperator returns USER@HOST for the log of admin actions. Under sudo it names the invoking user.
func getOperator() string {
	name := strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		name = current.Username
	}
	host, _ := os.Hostname() // An unknown host stays empty.
	return cmp.Or(os.Getenv("SUDO_USER"), name) + "@" + host
}

// outputFlags select the output format of a command.
type outputFlags struct {
	JSON bool `name:"json" help:"Print the result as JSON."`
}

// adminFlags are embedded in every command that administers a running cluster.
type adminFlags struct {
	clusterFlags
	outputFlags
}

// byteSize is a flag value such as 512MiB or 2GB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	isRoundedToZero := size == 0 && strings.ContainsAny(string(text), "123456789")
	// ParseBytes drops every comma, but a decimal comma cannot be told from one between thousands.
	if err != nil || size > math.MaxInt64 || isRoundedToZero || strings.Contains(string(text), ",") {
		return fmt.Errorf("%q is not a size such as 512MiB or 1.5GB", text)
	}
	*s = byteSize(size)
	return nil
}

// printJSON writes value to standard output as indented JSON.
func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
