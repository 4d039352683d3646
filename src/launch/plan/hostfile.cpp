#include "launch/plan/hostfile.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/format.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

void set_slots(HostEntry& entry, std::string_view text) {
  entry.slots = parse_integer(text, "a slot count", 0, kMaxRanks);
}

// NAME, USER@NAME or NAME:SLOTS.
HostEntry parse_name(std::string word) {
  HostEntry entry;
  if (const auto at = word.find('@'); at != std::string::npos) {
    entry.user = word.substr(0, at);
    word.erase(0, at + 1);
  }
  const auto colon = word.find(':');
  entry.name = word.substr(0, colon);
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (entry.name.empty() || entry.name[0] == '-' || !boost::all(entry.name, allowed)) {
    throw UserError(formatted("'{}' is not a host name or an IPv4 address", word));
  }
  if (colon != std::string::npos) set_slots(entry, word.substr(colon + 1));
  return entry;
}

void apply_setting(HostEntry& entry, const std::string& word, bool has_slots) {
  const auto equals = word.find('=');
  const std::string name = boost::to_lower_copy(word.substr(0, equals));
  const std::string value = word.substr(equals + 1);
  if (name == "slots" || name == "cpu" || name == "count") {
    set_slots(entry, value);
  } else if (name == "max_slots" || name == "max-slots") {
    if (!has_slots) set_slots(entry, value);
  } else if (name == "port") {
    entry.port = parse_integer(value, "port", 1, 65535);
  } else if (name == "user" || name == "username") {
    entry.user = value;
  } else if (name != "binding" && name != "ifhn") {
    throw UserError(formatted("unknown setting '{}'; use slots=, port= or user=", word));
  }
}

std::vector<HostEntry> parse_line(std::string line) {
  line.erase(std::min(line.find('#'), line.size()));
  for (const char* sign : {"=", ":"}) {
    Strings parts = split_keeping_empty(line, sign);
    for (std::string& part : parts) boost::trim(part);
    line = boost::join(parts, sign);
  }
  const bool has_slots = boost::icontains(line, " slots=") || boost::icontains(line, "\tslots=");
  std::vector<HostEntry> entries;
  for (const std::string& word : split(line, " \t,")) {
    if (!entries.empty() && word.find('=') != std::string::npos) {
      apply_setting(entries.back(), word, has_slots);
    } else if (!entries.empty() && boost::all(word, boost::is_digit())) {
      set_slots(entries.back(), word);
    } else {
      entries.push_back(parse_name(word));
    }
    if (entries.back().user.starts_with('-')) throw UserError("a user name cannot start with '-'");
  }
  return entries;
}

}  // namespace

std::vector<HostEntry> parse_hosts(std::string_view text, std::string_view source) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (text.find('\0') != std::string_view::npos) {
    throw UserError(formatted("{} is not plain text; save it as UTF-8", source));
  }
  const std::string unix_text = boost::replace_all_copy(std::string(text), "\r\n", "\n");
  const Strings lines = split_keeping_empty(unix_text, "\r\n");

  std::vector<HostEntry> hosts;
  std::map<std::pair<std::string, std::uint16_t>, std::size_t> seen;
  for (std::size_t number = 1; number <= lines.size(); ++number) {
    try {
      for (const HostEntry& entry : parse_line(lines[number - 1])) {
        const auto [place, is_new] =
            seen.try_emplace({boost::to_lower_copy(entry.name), entry.port}, hosts.size());
        if (is_new) {
          hosts.push_back(entry);
        } else {
          hosts[place->second].slots += entry.slots;
        }
      }
    } catch (const UserError& error) {
      throw UserError(formatted("{}, line {}: {}", source, number, error.what()));
    }
  }
  std::erase_if(hosts, [](const HostEntry& host) { return host.slots == 0; });
  if (hosts.empty()) throw UserError(formatted("{} names no host", source));
  return hosts;
}

}  // namespace tidelock::launch
