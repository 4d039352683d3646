// A process's record of what it did: one JSON object on each line, which outlives a SIGKILL.
#pragma once

#include <fcntl.h>

#include <initializer_list>
#include <string>
#include <utility>
#include <vector>

#include "harness/program.hpp"

namespace test {

using Fields = std::initializer_list<std::pair<const char*, long long>>;

// Empty if the environment lacks it.
inline std::string variable(const char* name) {
  const char* value = getenv(name);
  return value == nullptr ? "" : value;
}

class Log {
 public:
  explicit Log(const std::string& folder) {
    const std::string name = std::to_string(getpid()) + "-" + std::to_string(now()) + ".record";
    file_ = open((folder + "/" + name).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    CHECK(file_ >= 0);
    set("pid", getpid());
    set("host", machine_name());
  }

  // Every later line has this field.
  void set(const std::string& name, long long value) { lasting_[name] = std::to_string(value); }
  void set(const std::string& name, const std::string& text) { lasting_[name] = '"' + text + '"'; }

  void note(const std::string& what, Fields fields = {}, double start = wall_clock(),
            const std::vector<long long>& values = {}) const {
    std::string line = R"({"what":")" + what + R"(","start":)" + std::to_string(start);
    line += R"(,"end":)" + std::to_string(wall_clock());
    for (const auto& [name, value] : lasting_) line += ",\"" + name + "\":" += value;
    for (const auto& [name, value] : fields) {
      line += ",\"" + std::string(name) + "\":" + std::to_string(value);
    }
    for (size_t i = 0; i < values.size(); ++i) {
      line += (i == 0 ? R"(,"values":[)" : ",") + std::to_string(values[i]);
    }
    line += values.empty() ? "}\n" : "]}\n";
    CHECK_EQ(write(file_, line.data(), line.size()), line.size());
  }

  // Notes that a call is about to be made, and returns the time.
  double begin(const std::string& call, Fields fields = {}) const {
    note("begin_" + call, fields);
    return wall_clock();
  }

 private:
  int file_ = -1;
  std::map<std::string, std::string> lasting_;
};

}  // namespace test
