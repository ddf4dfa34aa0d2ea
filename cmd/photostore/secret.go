package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"photostore/internal/base/textfile"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

const secretReloadInterval = time.Second

// requireClusterSecret precedes a command that would not pass on a node's refusal of a read-only credential.
func (f *secretFlags) requireClusterSecret() error {
	credentials, err := f.loadCredentials()
	if err == nil && credentials.IsReadOnly() {
		return errors.New("a read-only credential does not allow this command; use the cluster secret")
	}
	return err
}

type secretCommand struct {
	File         string `arg:"" optional:"" type:"path" help:"New file, which only its owner can read. Without it, the secret is printed."`
	ReadOnlyFrom string `type:"existingfile" placeholder:"SECRET_FILE" help:"Derive a credential from this cluster secret that can show the status and the console, and can neither change anything nor read objects or keys."`
	outputFlags
}

func (c *secretCommand) Run() error {
	secret := rpc.GenerateSecret()
	if c.ReadOnlyFrom != "" {
		credentials, err := rpc.LoadCredentials(c.ReadOnlyFrom)
		if err != nil {
			return err
		}
		secret = strings.Join(credentials.DeriveReadOnly(), "\n")
	}
	if c.File == "" {
		if c.JSON {
			return printJSON(map[string]string{"secret": secret})
		}
		_, err := fmt.Println(secret)
		return err
	}
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("%w; give the path of a new file in an existing directory", err)
	}
	_, err = fmt.Fprintln(file, secret)
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil || !c.JSON {
		return err
	}
	return printJSON(map[string]string{"file": c.File})
}

// loadWatchedCredentials returns credentials that follow the secret file until the process ends.
func (f *secretFlags) loadWatchedCredentials(logger *slog.Logger) (*rpc.Credentials, error) {
	credentials, err := rpc.LoadCredentials(f.SecretFile)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(f.SecretFile); err == nil && info.Mode().IsRegular() { // A pipe can be read only once.
		watcher := secretWatcher{path: f.SecretFile, credentials: credentials, logger: logger}
		go wait.Repeat(context.Background(), secretReloadInterval, watcher.checkFile)
	}
	return credentials.ForCluster(model.ClusterID(f.ClusterID)), nil
}

// secretWatcher applies a version of the secret file once two reads in a row have returned it, so that it does not
// take a file which is being written.
type secretWatcher struct {
	path        string
	credentials *rpc.Credentials
	logger      *slog.Logger
	// lastRead and lastApplied hold the text of the file, or the error of reading it.
	lastRead, lastApplied string
}

func (w *secretWatcher) checkFile() {
	text, err := textfile.ReadFile(w.path)
	previous := w.lastRead
	w.lastRead = fmt.Sprint(text, err)
	if w.lastRead != previous || w.lastRead == w.lastApplied {
		return
	}
	w.lastApplied = w.lastRead
	isChanged := false
	if err == nil {
		isChanged, err = w.credentials.Update(text)
	}
	if err != nil {
		w.logger.Error("cannot reload the secret file; the former secrets stay in use", "file", w.path, "error", err)
	} else if isChanged {
		w.logger.Info("reloaded the secret file", "secret_count", len(w.credentials.GetSecrets()))
	}
}
