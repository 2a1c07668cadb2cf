// The driver of the Go library. ../../driver.py describes its input and output.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"tideline.example/tideline"
)

type object = map[string]any

type command struct {
	feedCommand
	ID                     int
	Command                string
	Endpoints, TLS         []string
	ClusterID              string     `json:"cluster_id"`
	TimeoutMs              int64      `json:"timeout_ms"`
	FailoverTimeoutMs      int64      `json:"failover_timeout_ms"`
	MaxStalenessMs         int64      `json:"max_staleness_ms"`
	DiscoverNodes          bool       `json:"discover_nodes"`
	ResendBudget           int        `json:"resend_budget"`
	RequestID              *hexString `json:"request_id"`
	IDPartition            *hexString `json:"id_partition"`
	IsScoped               bool       `json:"is_scoped"`
	RequestTimeMs          int64      `json:"request_time_ms"`
	Token, Partition, Item hexString
	Operations             []operation
	Provisional, Fresh     bool
}

func convertMilliseconds(count int64) time.Duration { return time.Duration(count) * time.Millisecond }

func (c *command) printEvent(event string, result object) {
	fmt.Printf("%s\n", requireValue(json.Marshal(object{"id": c.ID, "event": event, "result": result})))
}

func encodeValue(value tideline.Value) string {
	switch value := value.(type) {
	case tideline.Int:
		return fmt.Sprintf("integer:%d", value)
	case tideline.Bytes:
		return fmt.Sprintf("bytes:%x", []byte(value))
	}
	return "absent"
}

func encodeInterruption(outcome string, i tideline.Interruption) object {
	return object{
		"outcome": outcome, "request_id": hexString(i.RequestID), "id_partition": hexString(i.IDPartition),
		"message": i.Message, "cause": i.Cause, "retry_after_ms": i.RetryAfter.Milliseconds(),
	}
}

func encodeError(err error) object {
	switch e := err.(type) {
	case *tideline.RejectedError:
		return object{
			"outcome": "rejected", "request_id": hexString(e.RequestID), "id_partition": hexString(e.IDPartition),
			"reason": e.Reason, "failed_operation": e.FailedOperation, "duplicate": e.Duplicate, "token": hexString(e.Token),
		}
	case *tideline.AbortedError:
		return encodeInterruption("aborted", e.Interruption)
	case *tideline.UnknownError:
		return encodeInterruption("unknown", e.Interruption)
	case *tideline.InvalidError:
		return object{"outcome": "invalid", "message": e.Message}
	case *tideline.ExpiredError:
		return object{"outcome": "expired", "request_id": hexString(e.RequestID), "message": e.Message}
	case *tideline.IDConflictError:
		encoded := object{"outcome": "id_conflict", "request_id": hexString(e.RequestID), "token": hexString(e.Token)}
		if e.StoredResult != nil {
			encoded["stored"] = encodeResult(e.StoredResult, nil)
		} else if e.StoredRejection != nil {
			encoded["stored"] = encodeError(e.StoredRejection)
		}
		return encoded
	}
	return object{"outcome": "error", "message": err.Error()}
}

func encodeResult(r *tideline.Result, err error) object {
	if err != nil {
		return encodeError(err)
	}
	values, scans := map[int]string{}, map[int][]any{}
	for index, value := range r.Values {
		values[index] = encodeValue(value)
	}
	for index, rows := range r.Rows {
		scans[index] = []any{}
		for _, row := range rows {
			scans[index] = append(scans[index], []any{hexString(row.Item), encodeValue(row.Value)})
		}
	}
	return object{
		"outcome": "committed", "request_id": hexString(r.RequestID), "id_partition": hexString(r.IDPartition),
		"values": values, "rows": scans, "stamp": hexString(r.Stamp), "duplicate": r.Duplicate, "token": hexString(r.Token),
		"results_expired": r.ResultsExpired,
	}
}

func createClient(c *command) (_ *tideline.Client, err error) {
	options := tideline.Options{
		ClusterID: c.ClusterID, ResendBudget: c.ResendBudget, DisableDiscovery: !c.DiscoverNodes,
		Timeout: convertMilliseconds(c.TimeoutMs), FailoverTimeout: convertMilliseconds(c.FailoverTimeoutMs),
	}
	if c.TLS != nil {
		if options.TLS, err = tideline.LoadTLSConfig(c.TLS[0], c.TLS[1], c.TLS[2]); err != nil {
			return nil, err
		}
		options.TLS.ServerName = c.TLS[3]
	}
	return tideline.NewClient(c.Endpoints, options)
}

func buildRequestOptions(c *command) []tideline.RequestOption {
	options := []tideline.RequestOption{tideline.WithToken([]byte(c.Token))}
	if c.RequestID != nil {
		options = append(options, tideline.WithRequestID(string(*c.RequestID)))
	}
	if c.IDPartition != nil {
		options = append(options, tideline.WithIDPartition(string(*c.IDPartition)))
	}
	if c.RequestTimeMs != 0 {
		options = append(options, tideline.WithRequestTime(time.UnixMilli(c.RequestTimeMs)))
	}
	if c.IsScoped {
		options = append(options, tideline.WithIDScope(tideline.ScopePartition))
	}
	if c.Provisional {
		options = append(options,
			tideline.OnProvisional(func(r *tideline.Result, err error) { c.printEvent("provisional", encodeResult(r, err)) }),
			tideline.OnRollback(func() { c.printEvent("rollback", nil) }))
	}
	return options
}

func readPinned(ctx context.Context, client *tideline.Client, prefix, item string) object {
	snapshot, err := client.PinSnapshot(ctx)
	if err != nil {
		return encodeError(err)
	}
	defer snapshot.Close()
	filter, rows, partitions := tideline.RowFilter{PartitionPrefix: prefix, Item: &item}, []any{}, []any{}
	sum, err := snapshot.SumItem(ctx, item, prefix)
	if err == nil {
		err = snapshot.VisitRows(ctx, filter, func(partition string, row tideline.Row) error {
			rows = append(rows, []any{hexString(partition), hexString(row.Item), encodeValue(row.Value)})
			return nil
		})
	}
	if err == nil {
		err = snapshot.VisitPartitions(ctx, filter, func(partition string) error {
			partitions = append(partitions, hexString(partition))
			return nil
		})
	}
	if err != nil {
		return encodeError(err)
	}
	return object{
		"outcome": "snapshot", "pinned_rows": rows, "partitions": partitions,
		"sum": []any{sum.Total.String(), sum.IntegerCount, sum.BytesCount},
	}
}

func runRequest(client *tideline.Client, c *command) {
	ctx, transaction := context.Background(), buildTransaction(c.Operations)
	var result object
	switch c.Command {
	case "execute":
		result = encodeResult(client.Execute(ctx, transaction, buildRequestOptions(c)...))
	case "look_up":
		result = encodeResult(client.LookUp(ctx, string(c.Partition), string(*c.RequestID)))
	case "read_snapshot":
		options := tideline.SnapshotOptions{
			Fresh: c.Fresh, Token: []byte(c.Token), MaxStaleness: convertMilliseconds(c.MaxStalenessMs),
		}
		if result = encodeResult(client.ReadSnapshot(ctx, transaction, options)); result["outcome"] == "committed" {
			result["outcome"] = "snapshot"
		}
	case "read_feed":
		result = readFeed(ctx, client, c)
	case "read_pinned":
		result = readPinned(ctx, client, string(c.Partition), string(c.Item))
	}
	c.printEvent("final", result)
}

func main() {
	var client *tideline.Client
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		c := &command{}
		err := decoder.Decode(c)
		switch requireValue(c, err).Command {
		case "connect":
			client, err = createClient(c)
		case "close":
			if client != nil {
				err = client.Close()
			}
		default:
			go runRequest(client, c)
			continue
		}
		if err != nil {
			c.printEvent("final", encodeError(err))
		} else {
			c.printEvent("final", object{"outcome": "ok"})
		}
	}
}
