#include "fortran/check/dump.hpp"

#include <algorithm>
#include <cctype>
#include <utility>

#include "fortran/check/branches.hpp"

namespace tidelock::fortran::check {
namespace {

// A type's name has a capital, which tells it from its constructor's.
std::string as_type(Text wanted) {
  std::string name(wanted);
  if (!name.empty()) name[0] = static_cast<char>(std::toupper(name[0]));
  return name;
}

Text module_of(const Symbol& symbol) {
  const std::size_t at = symbol.attributes.find("USE-ASSOC(");
  Text rest = at == Text::npos ? Text() : symbol.attributes.substr(at);
  return take_until(rest, ")");
}

// The one symbol in sight whose own name is `wanted`. `found` is what that name means there.
const Symbol* only_one(const Scope* scope, Text wanted, const Symbol* found, bool is_type) {
  if (found != nullptr && found->name != wanted) found = nullptr;
  for (; scope != nullptr; scope = scope->host) {
    const auto [first, last] = scope->renamed.equal_range(wanted);
    for (auto each = first; each != last; ++each) {
      const Symbol* other = each->second;
      if (other->has("(DERIVED") != is_type) continue;
      if (found == nullptr) found = other;
      if (found != other && (module_of(*other).empty() || module_of(*other) != module_of(*found))) {
        return nullptr;
      }
    }
  }
  return found;
}

class Reader {
 public:
  explicit Reader(std::deque<Scope>& scopes) : scopes_(scopes) {}

  void read(Text line) {
    const std::size_t indent = line.find_first_not_of(' ');
    if (indent == Text::npos) return;
    line = trimmed(line);
    if (line.starts_with("Namespace:")) return open_unit(indent);
    if (open_.empty()) return;
    if (line.starts_with("symtree: '")) return declare(line, indent);
    if (symbol_ != nullptr && indent > open_.back().indent) return describe(line);
    symbol_ = nullptr;
    if (remove_prefix(line, "procedure name =")) {
      open_.back().scope->name = line;
    } else if (remove_prefix(line, "Equivalence:")) {
      note_equivalence(line);
    } else if (line == "code:") {
      in_code_ = true;
    } else if (in_code_) {
      read_statement(line, indent);
    }
  }

 private:
  struct Open {
    Scope* scope;
    std::size_t indent;  // of a unit's first line, or of the scope's symbols once it has any
    std::size_t start;   // of the line that opened it
  };

  void open(std::size_t indent) {
    Scope& scope = scopes_.emplace_back();
    if (!open_.empty()) scope.host = open_.back().scope;
    open_.push_back({&scope, indent, indent});
    symbol_ = nullptr;
  }

  void open_unit(std::size_t indent) {
    while (!open_.empty() && open_.back().start >= indent) open_.pop_back();
    open(indent);
    procedure_ = open_.back().scope;
    in_code_ = has_branched_ = has_label_ = false;
    loops_ = 0;
    idle_ = Branches(Branches::Reasoning::kFull);
    selections_ = {};
  }

  // symtree: 'y' || symbol: 'y'
  void declare(Text line, std::size_t indent) {
    if (in_code_ && !statement_.empty()) {
      open(indent);
      associations_ = std::exchange(statement_, {});
    }
    open_.back().indent = indent;
    take_until(line, "'");
    const Text name = take_group(line);
    symbol_ = &ignored_;
    if (contains(line, " from namespace ")) return;
    symbol_ = &open_.back().scope->symbols[name];
    take_until(line, "'");
    symbol_->name = take_group(line);
    if (symbol_->name != name) open_.back().scope->renamed.emplace(symbol_->name, symbol_);
    if (in_code_) symbol_->associated_with = association_of(name);
  }

  // p:c(1), p:d
  void note_equivalence(Text members) {
    auto& symbols = open_.back().scope->symbols;
    for (Text member : split(members, ',')) {
      const Text name = take_until(member, "(");
      const auto found = symbols.find(name.substr(name.find(':') + 1));
      if (found != symbols.end()) found->second.is_in_equivalence = true;
    }
  }

  // ASSOCIATE  r = p:y(1 , :) s = p:cells(FULL) % u
  Text association_of(Text name) const {
    if (!associations_.starts_with("ASSOCIATE ")) return {};
    const std::vector<Text> words = terms_in(associations_);
    for (std::size_t i = 0; i + 2 < words.size(); ++i) {
      if (words[i] == name && words[i + 1] == "=") return words[i + 2];
    }
    return {};
  }

  void describe(Text line) {
    if (remove_prefix(line, "type spec :")) {
      symbol_->type = take_group(line);
    } else if (remove_prefix(line, "attributes:")) {
      symbol_->attributes = line;
    } else if (remove_prefix(line, "Array spec:")) {
      symbol_->shape = trimmed(take_group(line));
    } else if (remove_prefix(line, "Formal arglist:")) {
      symbol_->dummies = line;
    } else if (line.starts_with("value: __vtype_") && contains(line, ":__final_")) {
      open_.back().scope->final_tables.push_back(symbol_->name);
    } else if (line.starts_with('(')) {
      add_component(take_group(line));
    }
  }

  // w (REAL 8) ALLOCATABLE DIMENSION (2 [0] AS_DEFERRED () () () () )
  void add_component(Text line) {
    Symbol& component = symbol_->components.emplace_back();
    component.name = trimmed(take_until(line, "("));
    component.type = take_group(line);
    component.attributes = take_until(line, "(");
    component.shape = trimmed(take_group(line));
  }

  void read_statement(Text line, std::size_t indent) {
    if (std::isdigit(line[0]) != 0) {  // a label, which hides the indentation
      has_label_ = true;
      take_until(line, " ");
      line = trimmed(line);
    } else {
      if (line.starts_with("END ") && open_.back().scope != procedure_ &&
          indent < open_.back().indent) {
        open_.pop_back();
      }
      dropped_.follow(line, indent);
      idle_.follow(line, indent);
    }
    statement_ = line;
    for (const Text word : {"IF ", "SELECT ", "GOTO ", "DO WHILE "})
      has_branched_ |= line.starts_with(word);
    if (line.starts_with("DO ")) ++loops_;
    if (line.starts_with("END DO")) --loops_;
    selections_.follow(line, procedure_->calls);
    if (dropped_.is_dead()) return;
    read_functions(line);
    if (!remove_prefix(line, "CALL ")) return;
    const Text name = trimmed(take_until(line, "("));
    add_call(name, line);
  }

  // ASSIGN p:i (+ 1 f[[((p:x) (2))]]). From the right, so that an argument precedes its call.
  void read_functions(Text line) {
    bool quoted = false;
    for (std::size_t at = line.size(); at-- > 0;) {
      if (line[at] == '\'') quoted = !quoted;
      if (quoted || !line.substr(at).starts_with("[[(")) continue;
      Text name = line.substr(0, at);
      name.remove_prefix(name.find_last_of(" (:=") + 1);
      const Symbol* symbol = open_.back().scope->find_original(name);
      if (symbol != nullptr && !symbol->has("INTRINSIC")) add_call(name, line.substr(at + 2));
    }
  }

  void add_call(Text name, Text arguments) {
    Call call{name, {}, open_.back().scope, has_branched_, has_label_ || loops_ > 0};
    call.never_runs = idle_.is_dead();
    for (Text group : split(take_group(arguments), ' ')) {
      Text argument = take_group(group);
      const std::vector<Text> words = split(argument, ' ');
      if (words.size() > 2 && words[1] == "=" && words[0] != "%VAL") {
        argument = {words[2].begin(), argument.end()};
      }
      call.arguments.push_back(trimmed(argument));
    }
    procedure_->calls.push_back(std::move(call));
  }

  std::deque<Scope>& scopes_;
  std::vector<Open> open_;
  Scope* procedure_ = nullptr;
  Symbol* symbol_ = nullptr;  // which the next lines describe
  Symbol ignored_;
  bool in_code_ = false;
  bool has_branched_ = false;
  bool has_label_ = false;
  int loops_ = 0;   // that are open
  Text statement_;  // the last, until a construct's symbols have followed it
  Text associations_;
  Branches dropped_{Branches::Reasoning::kCompilers};
  Branches idle_{Branches::Reasoning::kFull};
  Selections selections_;
};

}  // namespace

const Symbol* Scope::find(Text wanted) const {
  if (const auto found = symbols.find(wanted); found != symbols.end()) return &found->second;
  return host != nullptr ? host->find(wanted) : nullptr;
}

const Symbol* Scope::find_original(Text wanted) const {
  return only_one(this, wanted, find(wanted), false);
}

const Symbol* Scope::find_type(Text wanted) const {
  return only_one(this, wanted, find(as_type(wanted)), true);
}

bool Scope::has_finalizer(Text type) const {
  const auto is_its = [&](Text table) { return table.ends_with(as_type(type)); };
  return std::ranges::any_of(final_tables, is_its) ||
         (host != nullptr && host->has_finalizer(type));
}

Dump::Dump(std::string source_file, std::string printed)
    : source(std::move(source_file)), text(std::move(printed)) {
  Reader reader(scopes);
  for (Text rest = text; !rest.empty();) reader.read(take_line(rest));
}

}  // namespace tidelock::fortran::check
