package spot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// The notices that the clouds' documents promise. A scale set's owner chooses that of Azure's Terminate, from 5 minutes up to this.
const shortWarning, awsWarning, terminateWarning = 30 * time.Second, 2 * time.Minute, 15 * time.Minute

// Each returns when the machine will go, or zero.
var clouds = map[string]func(context.Context, *conn) (time.Time, error){"aws": askAWS, "gcp": askGCP, "azure": askAzure}

// within bounds a stated time by the notice that the cloud gives, since this machine's clock may be behind.
func within(warning time.Duration, end time.Time) time.Time {
	if latest := time.Now().Add(warning); end.After(latest) {
		return latest
	}
	return end
}

// See "Spot Instance interruption notices" in the EC2 User Guide. This is its IMDSv2.
func askAWS(ctx context.Context, c *conn) (time.Time, error) {
	token, err := c.call(ctx, http.MethodPut, "/latest/api/token", "X-aws-ec2-metadata-token-ttl-seconds", "60")
	if err != nil {
		return time.Time{}, err
	}
	text, err := c.call(ctx, http.MethodGet, "/latest/meta-data/spot/instance-action", "X-aws-ec2-metadata-token", token)
	if errors.Is(err, errNotFound) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	var action struct{ Time time.Time }
	err = json.Unmarshal([]byte(text), &action)
	return within(awsWarning, action.Time), err
}

// See "Create and use Spot VMs" in Compute Engine's documents.
func askGCP(ctx context.Context, c *conn) (time.Time, error) {
	switch text, err := c.call(ctx, http.MethodGet, "/computeMetadata/v1/instance/preempted", "Metadata-Flavor", "Google"); {
	case err != nil || text == "FALSE":
		return time.Time{}, err
	case text != "TRUE":
		return time.Time{}, fmt.Errorf("the answer %.40q is neither TRUE nor FALSE", text)
	}
	return time.Now().Add(shortWarning), nil
}

// See "Scheduled Events for Linux VMs" in Azure's documents. A machine hears its neighbours' events too.
func askAzure(ctx context.Context, c *conn) (time.Time, error) {
	if c.name == "" {
		name, err := c.call(ctx, http.MethodGet, "/metadata/instance/compute/name?api-version=2021-02-01&format=text", "Metadata", "true")
		if err != nil {
			return time.Time{}, err
		}
		c.name = name
	}
	text, err := c.call(ctx, http.MethodGet, "/metadata/scheduledevents?api-version=2019-01-01", "Metadata", "true")
	if err != nil {
		return time.Time{}, err
	}
	var scheduled struct {
		Events []struct {
			EventType, NotBefore string
			Resources            []string
		}
	}
	err = json.Unmarshal([]byte(text), &scheduled)
	for _, e := range scheduled.Events {
		warning, ends := map[string]time.Duration{"Preempt": shortWarning, "Terminate": terminateWarning}[e.EventType]
		if ends && slices.Contains(e.Resources, c.name) {
			if end, err := http.ParseTime(e.NotBefore); err == nil {
				return within(warning, end), nil
			}
			return time.Now(), nil // an event that has started has no time
		}
	}
	return time.Time{}, err
}
