#include "launch/plan/hostfile.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/format.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

// An entry as it stands on its line, where the settings come in any order.
struct Written : HostEntry {
  bool has_slots = false;
};

Rank parse_slots(std::string_view text) {
  return parse_integer(text, "a slot count", 0, kMaxRanks);
}

void set_slots(Written& entry, std::string_view text) {
  const Rank slots = parse_slots(text);
  if (std::exchange(entry.has_slots, true) && slots != entry.slots) {
    throw UserError(formatted("{} is given both {} and {} slots", entry.name, entry.slots, slots));
  }
  entry.slots = slots;
}

// The resolver would take "2.0" for the address 2.0.0.0, and read "10.0.0.010" as octal.
bool is_stray_number(const std::string& name) {
  in_addr address{};
  return inet_aton(name.c_str(), &address) != 0 && inet_pton(AF_INET, name.c_str(), &address) != 1;
}

// NAME, USER@NAME or NAME:SLOTS.
Written parse_name(std::string word) {
  Written entry;
  if (const auto at = word.find('@'); at != std::string::npos) {
    entry.user = word.substr(0, at);
    word.erase(0, at + 1);
  }
  const auto colon = word.find(':');
  entry.name = word.substr(0, colon);
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (entry.name.empty() || entry.name[0] == '-' || !boost::all(entry.name, allowed) ||
      is_stray_number(entry.name)) {
    throw UserError(formatted("'{}' is not a host name or an IPv4 address", word));
  }
  if (colon != std::string::npos) set_slots(entry, word.substr(colon + 1));
  return entry;
}

void apply_setting(Written& entry, const std::string& word) {
  const auto equals = word.find('=');
  const std::string name = boost::to_lower_copy(word.substr(0, equals));
  const std::string value = word.substr(equals + 1);
  if (name == "slots" || name == "cpu" || name == "count") {
    set_slots(entry, value);
  } else if (name == "max_slots" || name == "max-slots") {
    if (!entry.has_slots) entry.slots = parse_slots(value);
  } else if (name == "port") {
    entry.port = parse_integer(value, "port", 1, 65535);
  } else if (name == "user" || name == "username") {
    entry.user = value;
  } else if (name != "binding" && name != "ifhn") {
    throw UserError(formatted("unknown setting '{}'; use slots=, port= or user=", word));
  }
}

// Commas and semicolons part words too, except in MPICH's "binding=user:4,6".
Strings words_of(const std::string& line) {
  Strings words;
  for (const std::string& token : split(line, " \t")) {
    for (const std::string& word : split(token, ",;")) {
      words.push_back(word);
      if (boost::istarts_with(word, "binding=")) break;
    }
  }
  return words;
}

std::vector<Written> parse_line(std::string line) {
  line.erase(std::min(line.find('#'), line.size()));
  std::erase(line, '"');  // as a spreadsheet saves it
  for (const char* sign : {"=", ":"}) {
    Strings parts = split_keeping_empty(line, sign);
    for (std::string& part : parts) boost::trim(part);
    line = boost::join(parts, sign);
  }
  std::vector<Written> entries;
  for (const std::string& word : words_of(line)) {
    if (!entries.empty() && word.find('=') != std::string::npos) {
      apply_setting(entries.back(), word);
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
