package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"al.essio.dev/pkg/shellescape"
	"github.com/google/renameio/v2"
)

// The entries of a cluster's directory, beside one directory for each node.
const (
	layoutFile      = "cluster.json"
	processesFile   = "processes.json"
	environmentFile = "env"
	secretFile      = "secret"
	certificateFile = "certificate.pem"
	keyFile         = "key.pem"
	logDirectory    = "logs"
	lockDirectory   = "locks"
)

// errNoCluster means that a directory has no layout file.
var errNoCluster = errors.New("no cluster")

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.Directory, filepath.Join(elements...))
}

// GetNodeDirectory returns the directory that holds the named node's data.
func (c *Cluster) GetNodeDirectory(name string) string { return c.getPath(name) }

// GetLogPath returns the file that receives the named node's output.
func (c *Cluster) GetLogPath(name string) string { return c.getPath(logDirectory, name+".log") }

// GetEnvironmentPath returns the shell file that exports ListEnvironment.
func (c *Cluster) GetEnvironmentPath() string { return c.getPath(environmentFile) }

// GetSecretPath returns the file that holds the cluster secret.
func (c *Cluster) GetSecretPath() string { return c.getPath(secretFile) }

// GetCertificatePath returns the gateways' certificate, which exists if Options.HTTPS is set.
func (c *Cluster) GetCertificatePath() string { return c.getPath(certificateFile) }

// GetTLSKeyPath returns the private key of that certificate.
func (c *Cluster) GetTLSKeyPath() string { return c.getPath(keyFile) }

// ReadLayout returns the current layout.
func (c *Cluster) ReadLayout() (*Layout, error) {
	content, err := os.ReadFile(c.getPath(layoutFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with photostore dev", errNoCluster, c.Directory)
	} else if err != nil {
		return nil, err
	}
	var layout Layout
	if err := json.Unmarshal(content, &layout); err != nil {
		return nil, fmt.Errorf("parse %s: %w", c.getPath(layoutFile), err)
	}
	if layout.Version != layoutVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d",
			c.getPath(layoutFile), layout.Version, layoutVersion)
	}
	return &layout, nil
}

// lockLayout excludes other writers of the layout until the returned file is closed.
func (c *Cluster) lockLayout() (*os.File, error) {
	directory, err := os.Open(c.Directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// UpdateLayout calls update under the lock. It stores the layout even if update fails, since
// processes may have started.
func (c *Cluster) UpdateLayout(update func(*Layout) error) error {
	if _, err := c.ReadLayout(); err != nil {
		return err
	}
	lock, err := c.lockLayout()
	if err != nil {
		return err
	}
	defer lock.Close()
	layout, err := c.ReadLayout()
	if err != nil {
		return err
	}
	return errors.Join(update(layout), c.writeLayout(layout))
}

// writeLayout stores the layout and the files that are derived from it, each atomically.
func (c *Cluster) writeLayout(layout *Layout) error {
	type process struct {
		Node
		Directory string `json:"dir"`
		LogPath   string `json:"log"`
	}
	processes := []process{}
	for _, node := range layout.Nodes {
		// A script that signalled PID 0 would hit its own process group.
		if node.PID != 0 {
			processes = append(processes, process{node, c.GetNodeDirectory(node.Name), c.GetLogPath(node.Name)})
		}
	}
	var exports strings.Builder
	for _, variable := range c.ListEnvironment(layout) {
		name, value, _ := strings.Cut(variable, "=")
		fmt.Fprintf(&exports, "export %s=%s\n", name, shellescape.Quote(value))
	}
	return errors.Join(c.writeJSON(layoutFile, layout), c.writeJSON(processesFile, processes),
		c.writeFile(environmentFile, []byte(exports.String())))
}

// ListEnvironment returns the NAME=value settings with which S3 clients and admin commands reach the cluster.
func (c *Cluster) ListEnvironment(layout *Layout) []string {
	endpoints := layout.ListAddresses(RoleGateway, "http://")
	variables := []string{
		"AWS_ACCESS_KEY_ID=" + layout.AccessKeyID,
		"AWS_SECRET_ACCESS_KEY=" + layout.SecretAccessKey,
		"AWS_REGION=" + Region,
		"AWS_DEFAULT_REGION=" + Region,
		"AWS_ENDPOINT_URL=" + endpoints[0],
		"S3_ENDPOINTS=" + strings.Join(endpoints, ","),
		"PHOTOSTORE_META=" + strings.Join(layout.ListAddresses(RoleMeta, ""), ","),
		"PHOTOSTORE_SECRET_FILE=" + c.GetSecretPath(),
		layout.formatClusterVariable(),
	}
	if layout.Options.HTTPS {
		var secureEndpoints []string
		for _, node := range layout.ListNodes(RoleGateway) {
			secureEndpoints = append(secureEndpoints, "https://"+node.TLSAddress)
		}
		variables = append(variables, "S3_HTTPS_ENDPOINTS="+strings.Join(secureEndpoints, ","),
			"AWS_CA_BUNDLE="+c.GetCertificatePath())
	}
	return variables
}

// formatClusterVariable has an empty value before the initialization, which overrides the ID of another cluster.
func (l *Layout) formatClusterVariable() string { return "PHOTOSTORE_CLUSTER_ID=" + l.ClusterID }

func (c *Cluster) writeJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return c.writeFile(name, append(content, '\n'))
}

func (c *Cluster) writeFile(name string, content []byte) error {
	return renameio.WriteFile(c.getPath(name), content, 0o600, renameio.WithTempDir(c.Directory))
}
