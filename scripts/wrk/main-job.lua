-- 60 GETs to 8 PUTs of new keys, over the presigned URLs of prepare.py. 90% of the GETs follow Zipf's
-- law, and the others are uniform. wrk does not say which request a response answers, so a body is
-- only checked to be the whole content of some object.
--
-- Arguments: the directory of prepare.py, the index of this process, and the number of processes.
local headers = { Host = "localhost" }
local threads, get_requests, put_targets, put_count = {}, {}, {}, 0
failure_count = 0

local function build_content(index)
  return string.rep(string.format("%08d", index), 128 + index * 7919 % 1024)
end

function setup(thread)
  table.insert(threads, thread)
end

function init(arguments)
  local directory, process_index, process_count = arguments[1], tonumber(arguments[2]), tonumber(arguments[3])
  math.randomseed(process_index)
  for target in io.lines(directory .. "/get-targets") do
    table.insert(get_requests, wrk.format("GET", target, headers))
  end
  local line_index = 0
  for target in io.lines(directory .. "/put-targets") do
    if line_index % process_count == process_index then
      table.insert(put_targets, target)
    end
    line_index = line_index + 1
  end
end

function request()
  if math.random(68) <= 8 then
    put_count = put_count + 1
    return wrk.format("PUT", put_targets[1 + put_count % #put_targets], { Host = headers.Host }, build_content(put_count))
  end
  if math.random(10) == 1 then
    return get_requests[math.random(#get_requests)]
  end
  return get_requests[math.floor((#get_requests) ^ math.random())]
end

function response(status, response_headers, body)
  local is_download = response_headers["Last-Modified"] ~= nil
  if status ~= 200 or (is_download and body ~= build_content(tonumber(body:sub(1, 8)) or 0)) then
    failure_count = failure_count + 1
  end
end

function done(summary, latency)
  local errors = summary.errors
  local total_failure_count = errors.connect + errors.read + errors.write + errors.timeout
  for _, thread in ipairs(threads) do
    total_failure_count = total_failure_count + thread:get("failure_count")
  end
  print(string.format("result: %d requests/s, p50 %.1f ms, p99 %.1f ms, %d failed", summary.requests / summary.duration * 1e6,
    latency:percentile(50) / 1000, latency:percentile(99) / 1000, total_failure_count))
end
