package main

import (
	"encoding/json"
	"os"
)

// clusterFlags locate a cluster and authenticate to it.
type clusterFlags struct {
	Meta       []string `required:"" env:"PHOTOSTORE_META" placeholder:"HOST:PORT" help:"Addresses of the metadata nodes, comma-separated."`
	SecretFile string   `required:"" env:"PHOTOSTORE_SECRET_FILE" type:"existingfile" placeholder:"FILE" help:"File that holds the cluster secret."`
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

// printJSON writes value to standard output as indented JSON.
func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
