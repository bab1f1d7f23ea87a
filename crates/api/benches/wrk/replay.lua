-- Replays a file whose lines are "METHOD path body". Each thread takes its own share of the lines.
-- Arguments: the file, the number of threads, and the pause of a connection between requests in ms.

local created_thread_count, requests, sent_count = 0, {}, 0

function setup(thread)
  thread:set("thread_index", created_thread_count)
  created_thread_count = created_thread_count + 1
end

function init(arguments)
  local line_index = 0
  for line in io.lines(arguments[1]) do
    if line_index % tonumber(arguments[2]) == thread_index then
      local method, path, body = line:match("^(%S+) (%S+) ?(.*)$")
      table.insert(requests, wrk.format(method, path, {}, body ~= "" and body or nil))
    end
    line_index = line_index + 1
  end
  local pause_ms = tonumber(arguments[3])
  if pause_ms > 0 then
    delay = function() return math.random(1, 2 * pause_ms - 1) end
  end
end

function request()
  sent_count = sent_count + 1
  return requests[(sent_count - 1) % #requests + 1]
end
