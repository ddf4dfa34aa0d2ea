package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

const threeZones = `zones=[{"name":"a","meta":1,"data":1,"gateway":1},{"name":"b","meta":1,"data":1,"gateway":0},` +
	`{"name":"c","meta":1,"data":1,"gateway":0}]`

// workload has the fields of a StatefulSet or Deployment that determine its processes.
type workload struct {
	Metadata struct{ Name string }
	Spec     struct {
		ServiceName string
		Replicas    int
		Template    struct {
			Spec struct {
				Containers []struct {
					Args []string
					Env  []struct{ Name, Value string }
				}
			}
		}
	}
}

func startProcess(t *testing.T, environment []string, program string, arguments ...string) {
	var output bytes.Buffer
	command := exec.Command(program, arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		if t.Failed() {
			t.Logf("%s %v:\n%s", program, arguments, output.Bytes()[max(0, output.Len()-3000):])
		}
	})
}

// startAPIServer returns the flags with which kubectl reaches a Kubernetes API server that has no node.
func startAPIServer(t *testing.T, port int) (kubectlFlags []string) {
	directory, token := t.TempDir(), rpc.GenerateSecret()
	tokenPath, keyPath := filepath.Join(directory, "tokens"), filepath.Join(directory, "apiserver.key")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token+",test,test,system:masters\n"), 0o600))
	etcdURL := fmt.Sprintf("http://127.0.0.1:%d", port+1)
	startProcess(t, nil, "etcd", "--data-dir="+filepath.Join(directory, "etcd"), "--listen-client-urls="+etcdURL,
		"--advertise-client-urls="+etcdURL, fmt.Sprintf("--listen-peer-urls=http://127.0.0.1:%d", port+2))
	// The server creates keyPath for its own certificate.
	startProcess(t, nil, "kube-apiserver", "--etcd-servers="+etcdURL, "--cert-dir="+directory,
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", fmt.Sprintf("--secure-port=%d", port),
		"--endpoint-reconciler-type=none", "--token-auth-file="+tokenPath, "--service-account-issuer=test",
		"--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath)
	kubectlFlags = []string{
		fmt.Sprintf("--server=https://127.0.0.1:%d", port), "--token=" + token, "--kubeconfig=" + os.DevNull,
		"--certificate-authority=" + filepath.Join(directory, "apiserver.crt"), "--cache-dir=" + directory,
	}
	harness.WaitUntil(t, func() error {
		return exec.Command("kubectl", append(kubectlFlags, "get", "namespace", "default")...).Run()
	})
	return kubectlFlags
}

// startPods runs each pod's container as a process on its own address under addressPrefix. It returns the
// environment of the admin commands and a gateway's address.
func startPods(t *testing.T, workloads []workload, addressPrefix string) (environment []string, gateway string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "secret"), []byte(rpc.GenerateSecret()), 0o600))
	hostNames, addresses := []string{"/etc/photostore/cluster", directory}, map[string]string{}
	for _, item := range workloads {
		for ordinal := range item.Spec.Replicas {
			name := fmt.Sprintf("%s-%d", item.Metadata.Name, ordinal)
			addresses[name] = fmt.Sprintf("%s.%d", addressPrefix, len(addresses)+1)
			hostNames = append(hostNames, name+"."+item.Spec.ServiceName+".default.svc", addresses[name])
		}
	}
	resolver := strings.NewReplacer(hostNames...)
	for _, item := range workloads {
		for ordinal := range item.Spec.Replicas {
			name, container := fmt.Sprintf("%s-%d", item.Metadata.Name, ordinal), item.Spec.Template.Spec.Containers[0]
			variables := strings.NewReplacer("$(POD_NAME)", name, "$(NODE_NAME)", "host-of-"+name,
				"$(POD_IP)", addresses[name], "=/data/", "="+t.TempDir()+"/")
			var arguments []string
			for _, argument := range container.Args {
				arguments = append(arguments, resolver.Replace(variables.Replace(argument)))
			}
			environment = nil
			for _, variable := range container.Env {
				environment = append(environment, variable.Name+"="+resolver.Replace(variable.Value))
			}
			startProcess(t, environment, harness.GetBinary(t), arguments...)
			switch arguments[0] {
			case "gateway":
				gateway = addresses[name] + ":9000"
			case "meta":
				harness.WaitUntil(t, func() error {
					connection, err := net.Dial("tcp", addresses[name]+":7000")
					if err != nil {
						return err
					}
					return connection.Close()
				})
			}
		}
	}
	return environment, gateway
}

func TestHelmChartIsValidAndItsPodsFormACluster(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	harness.ReserveProcessors(t)
	chart, port := filepath.Join(harness.GetRepositoryRoot(), "deploy/helm/photostore"), harness.ReservePorts(t)
	kubectlFlags := startAPIServer(t, port)
	var workloads []workload
	for _, values := range []string{`gateway.tlsSecretName="tls",data.volume.storageClass="local"`, threeZones} {
		flags := []string{chart, "--set=image=photostore:test", "--set-json=" + values}
		harness.RequireSuccess(t, harness.NewCommand(t, nil, "helm", append([]string{"lint", "--strict"}, flags...)...))
		apply := harness.NewCommand(t, nil, "kubectl", append(kubectlFlags,
			"create", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "-o=json", "-f=-")...)
		apply.Stdin = strings.NewReader(harness.RequireSuccess(t,
			harness.NewCommand(t, nil, "helm", append([]string{"template", "store"}, flags...)...)))
		workloads = nil
		for decoder := json.NewDecoder(strings.NewReader(harness.RequireSuccess(t, apply))); decoder.More(); {
			var item workload
			require.NoError(t, decoder.Decode(&item))
			workloads = append(workloads, item)
		}
	}
	output, err := exec.Command("helm", "template", chart, "--set=image=a,data.memroy=1Gi").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "memroy")

	environment, gateway := startPods(t, workloads, fmt.Sprintf("127.%d.%d", port>>8, port&0xff))
	var key struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	initialized := harness.RequireSuccess(t,
		harness.NewCommand(t, environment, harness.GetBinary(t), "init", "--json", "--partitions=64"))
	require.NoError(t, json.Unmarshal([]byte(initialized), &key))
	environment = append(environment,
		"AWS_ACCESS_KEY_ID="+key.ID, "AWS_SECRET_ACCESS_KEY="+key.Secret, "S3_ENDPOINTS=http://"+gateway)
	harness.WaitUntil(t, func() error {
		return harness.NewCommand(t, environment, harness.GetBinary(t), "bench", "--photos=20", "--preload-only").Run()
	})
	require.Contains(t, harness.RequireSuccess(t,
		harness.NewCommand(t, environment, harness.GetBinary(t), "bucket", "list", "--json")), `"objects": 20`)

	// check-stop finds the member on a data node's machine only if both state the machine, and not their pods.
	var status statusapi.Status
	harness.WaitUntil(t, func() error {
		output, _ := harness.NewCommand(t, environment, harness.GetBinary(t), "status", "--json").Output()
		err := json.Unmarshal(output, &status)
		lacksHost := func(member statusapi.MetaNodeStatus) bool { return member.Host == "" }
		if err == nil && (len(status.MetaNodes) != 3 || slices.ContainsFunc(status.MetaNodes, lacksHost)) {
			return fmt.Errorf("expected 3 members with hosts, got %+v", status.MetaNodes)
		}
		return err
	})
	for _, member := range status.MetaNodes {
		require.Equal(t, "host-of-"+member.Name, member.Host)
	}
}

func TestHelmChartRefusesValuesThatLeaveNodesWithoutPods(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	harness.ReserveProcessors(t)
	chart := filepath.Join(harness.GetRepositoryRoot(), "deploy/helm/photostore")
	flags := []string{chart, "--set=image=photostore:test"}
	toHelm := strings.NewReplacer("--server", "--kube-apiserver", "--token", "--kube-token",
		"--certificate-authority", "--kube-ca-file", "--cache-dir", "--repository-cache")
	for _, flag := range startAPIServer(t, harness.ReservePorts(t)) {
		flags = append(flags, toHelm.Replace(flag))
	}
	applyZones := func(release, zones string) string {
		arguments := append([]string{"upgrade", "--install", release, "--set-json=zones=[" + zones + "]"}, flags...)
		if output, err := harness.NewCommand(t, nil, "helm", arguments...).CombinedOutput(); err != nil {
			return string(output)
		}
		return ""
	}
	const (
		unnamed = `{"name":"","meta":3,"data":6,"gateway":2}`
		emptied = `{"name":"","meta":0,"data":0,"gateway":0}`
		named   = `{"name":"northamerica-northeast1-a","meta":3,"data":6,"gateway":2}`
	)
	require.Contains(t, applyZones("photostore-production-1", named), "expected at most 52")
	require.Empty(t, applyZones("store", unnamed))
	require.Contains(t, applyZones("store", named), "no longer lists the zone")
	require.Empty(t, applyZones("other", named))
	for _, zones := range []string{unnamed + "," + named, emptied + "," + named, named} {
		require.Empty(t, applyZones("store", zones))
	}
}
