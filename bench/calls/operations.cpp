// Each one-sided operation, on each kind of window, with each shape of data and way to complete it.
// Every rank acts on the one that is half the job away, and checks the outcome of each row.
#include <array>
#include <numeric>
#include <vector>

#include "timer.hpp"

namespace {

constexpr int kMostWords = 2 << 20;
constexpr int kWord = sizeof(double);

using Words = std::vector<double>;

// Construction and destruction are collective.
struct Window {
  Window(const Timer& timer, const std::string& kind, int words) : memory(words) {
    const MPI_Aint bytes = MPI_Aint{words} * kWord;
    void* base = nullptr;
    if (kind == "allocated") {
      MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &win);
    } else if (kind == "shared") {
      MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base),
                              &win);
    } else if (kind == "created") {
      MPI_Win_create(memory.data(), bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    } else {
      MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
      MPI_Win_attach(win, memory.data(), bytes);
      MPI_Get_address(memory.data(), &own_start);
    }
    if (base != nullptr) std::fill_n(static_cast<double*>(base), words, 0);
    abort_on_error(win);
    std::vector<MPI_Aint> starts(timer.size);
    MPI_Allgather(&own_start, 1, MPI_AINT, starts.data(), 1, MPI_AINT, MPI_COMM_WORLD);
    target = timer.opposite();
    start = starts[target];
  }
  ~Window() { MPI_Win_free(&win); }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  Words memory;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Aint own_start = 0;
  int target = 0;
  MPI_Aint start = 0;  // at the target
};

// So many words lie packed at the origin, and as `count` of `type` at the target.
struct Shape {
  std::string name;
  int words;
  int count = words;
  MPI_Datatype type = MPI_DOUBLE;
  bool is_alike_at_origin = false;
};

enum class Effect : char { kStores, kLoads, kAdds };

struct Operation {
  std::string name;
  Effect effect;
  std::function<void()> issue;
};

struct Synchronization {
  using Step = std::function<void()>;

  std::string name;
  Step begin = [] {};  // once for each row
  Step open = [] {};
  Step complete;
  Step end = [] {};
};

class Rows {
 public:
  Rows(const Timer& timer, const std::string& kind)
      : timer_(timer), kind_(kind), window_(timer, kind, kMostWords) {
    std::iota(operand_.begin(), operand_.end(), 1);
  }

  void time_all() {
    time_sizes();
    time_shapes();
    time_epochs();
    time_special_elements();
    window_.target = timer_.rank;
    window_.start = window_.own_start;
    time(put_, {"_own", 1}, flush_);
    time(get_, {"_own", 8 << 10}, flush_);
  }

 private:
  void time_sizes() {
    const auto one_by_one = [&](auto call) {
      return [this, call] {
        for (int i = 0; i < shape_.words; ++i) call(i, start_ + MPI_Aint{i} * kWord);
      };
    };
    const auto awaited = [&](auto call, Words& words) {
      return [this, call, &words] {
        MPI_Request request = MPI_REQUEST_NULL;
        apply(call, words, win_, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
      };
    };
    const Operation fetching{"get_accumulate", Effect::kAdds, [&] {
                               const int n = shape_.words;
                               MPI_Get_accumulate(operand_.data(), n, MPI_DOUBLE, result_.data(), n,
                                                  MPI_DOUBLE, target_, start_, n, MPI_DOUBLE,
                                                  MPI_SUM, win_);
                             }};
    for (const Operation& operation : {put_,
                                       get_,
                                       add_,
                                       fetching,
                                       {"rput", Effect::kStores, awaited(MPI_Rput, operand_)},
                                       {"rget", Effect::kLoads, awaited(MPI_Rget, result_)}}) {
      for (const int words : {1, 128, 8 << 10, 128 << 10, kMostWords}) {
        time(operation, {"", words}, flush_);
      }
    }
    const auto put = one_by_one([this](int i, MPI_Aint place) {
      MPI_Put(&operand_[i], 1, MPI_DOUBLE, target_, place, 1, MPI_DOUBLE, win_);
    });
    const auto fetch = one_by_one([this](int i, MPI_Aint place) {
      MPI_Fetch_and_op(&operand_[i], &result_[i], MPI_DOUBLE, target_, place, MPI_SUM, win_);
    });
    for (const int words : {64, 8 << 10}) time({"puts", Effect::kStores, put}, {"", words}, flush_);
    for (const int words : {1, 64}) time({"fetches", Effect::kAdds, fetch}, {"", words}, flush_);
  }

  void time_shapes() {
    std::vector<Shape> shapes{
        {"_column", 256, 1}, {"_column", 4096, 1}, {"_face", 200 * 50, 1}, {"_indexed", 1000, 1}};
    MPI_Type_vector(256, 1, 70, MPI_DOUBLE, &shapes[0].type);
    MPI_Type_vector(4096, 1, 70, MPI_DOUBLE, &shapes[1].type);
    MPI_Type_vector(200, 50, 300, MPI_DOUBLE, &shapes[2].type);
    std::vector<int> places(1000);
    for (int i = 1; i < 1000; ++i) places[i] = places[i - 1] + 2 + i * i * i % 61;
    MPI_Type_create_indexed_block(1000, 1, places.data(), MPI_DOUBLE, &shapes[3].type);
    for (Shape& shape : shapes) {
      MPI_Type_commit(&shape.type);
      for (const Operation& operation : {put_, get_, add_}) time(operation, shape, flush_);
      MPI_Type_free(&shape.type);
    }
  }

  void time_special_elements() {
    const std::array lengths{3, 2};
    const std::array<MPI_Aint, 2> places{0, 24};
    const std::array types{MPI_DOUBLE, MPI_INT};
    MPI_Datatype particle = MPI_DATATYPE_NULL;
    MPI_Type_create_struct(2, lengths.data(), places.data(), types.data(), &particle);
    MPI_Type_commit(&particle);
    for (const int count : {1, 1000})
      time(put_, {"_struct", 4 * count, count, particle, true}, flush_);
    MPI_Type_free(&particle);
    const Operation greatest{"maxloc", Effect::kStores, [&] {
                               ++operand_[0], apply(MPI_Accumulate, operand_, MPI_MAXLOC, win_);
                             }};
    time(greatest, {"", 1, 1, MPI_DOUBLE_INT, true}, flush_);
  }

  void time_epochs() {
    MPI_Group all = MPI_GROUP_NULL;
    MPI_Group targets = MPI_GROUP_NULL;
    MPI_Group origins = MPI_GROUP_NULL;
    const int origin = (timer_.rank + (timer_.size + 1) / 2) % timer_.size;
    MPI_Win_get_group(win_, &all);
    MPI_Group_incl(all, 1, &target_, &targets);
    MPI_Group_incl(all, 1, &origin, &origins);
    const auto lock = [&](const char* name, int kind) {
      return Synchronization{.name = name,
                             .open = [this, kind] { MPI_Win_lock(kind, target_, 0, win_); },
                             .complete = [this] { MPI_Win_unlock(target_, win_); }};
    };
    const auto lock_all = [&](const char* name, int mode) {
      return Synchronization{.name = name,
                             .open = [this, mode] { MPI_Win_lock_all(mode, win_); },
                             .complete = [this] { MPI_Win_unlock_all(win_); }};
    };
    const auto fence = [&] { MPI_Win_fence(0, win_); };
    for (const Synchronization& way :
         {lock("exclusive", MPI_LOCK_EXCLUSIVE),
          lock("shared", MPI_LOCK_SHARED),
          lock_all("lock_all", 0),
          lock_all("nocheck", MPI_MODE_NOCHECK),
          {.name = "post_start",
          .open = [&] { MPI_Win_post(origins, 0, win_), MPI_Win_start(targets, 0, win_); },
          .complete = [&] { MPI_Win_complete(win_), MPI_Win_wait(win_); }},
          {.name = "fence", .begin = fence, .complete = fence, .end = [&] {
             MPI_Win_fence(MPI_MODE_NOSUCCEED, win_);
           }}}) {
      for (const Operation& operation : {put_, get_, add_}) time(operation, {"", 1}, way);
      time(put_, {"", 8 << 10}, way);
    }
    for (MPI_Group* group : {&all, &targets, &origins}) MPI_Group_free(group);
  }

  template <class Call, class... Rest>
  void apply(Call call, Words& words, Rest... rest) {
    const bool alike = shape_.is_alike_at_origin;
    call(words.data(), alike ? shape_.count : shape_.words, alike ? shape_.type : MPI_DOUBLE,
         target_, start_, shape_.count, shape_.type, rest...);
  }

  Words read_target() {
    Words words(shape_.words + 1);  // a pair's index follows its word
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock(MPI_LOCK_SHARED, target_, 0, win_);
    apply(MPI_Get, words, win_);
    MPI_Win_unlock(target_, win_);
    MPI_Barrier(MPI_COMM_WORLD);
    return words;
  }

  void time(const Operation& operation, const Shape& shape, const Synchronization& way) {
    const std::string name = kind_ + "-" + operation.name + shape.name + "_" + way.name;
    if (!timer_.wants(name, shape.words * kWord)) return;
    shape_ = shape;
    const Words before = read_target();
    std::fill_n(result_.begin(), shape.words, -1);
    double steps = 0;
    way.begin();
    timer_.time(
        name, shape.words * kWord,
        [&](int) { way.open(), operation.issue(), way.complete(), ++steps; }, 1);
    way.end();
    const Words found = operation.effect == Effect::kLoads
                            ? Words(&result_[0], &result_[shape.words])
                            : read_target();
    for (int i = 0; i < shape.words; ++i) {
      const double added = operation.effect == Effect::kAdds ? steps * operand_[i] : 0;
      require(found[i] == (operation.effect == Effect::kStores ? operand_[i] : before[i] + added),
              name.c_str());
    }
  }

  const Timer& timer_;
  const std::string kind_;
  Window window_;
  const MPI_Win& win_ = window_.win;
  const int& target_ = window_.target;
  const MPI_Aint& start_ = window_.start;
  Shape shape_{"", 0};  // of the row that is being timed
  Words operand_ = Words(kMostWords + 1);
  Words result_ = Words(kMostWords + 1);
  const Operation put_{"put", Effect::kStores, [this] { apply(MPI_Put, operand_, win_); }};
  const Operation get_{"get", Effect::kLoads, [this] { apply(MPI_Get, result_, win_); }};
  const Operation add_{"accumulate", Effect::kAdds,
                       [this] { apply(MPI_Accumulate, operand_, MPI_SUM, win_); }};
  const Synchronization flush_{.name = "flush",
                               .begin = [this] { MPI_Win_lock_all(0, win_); },
                               .complete = [this] { MPI_Win_flush(target_, win_); },
                               .end = [this] { MPI_Win_unlock_all(win_); }};
};

bool is_one_machine(const Timer& timer) {
  MPI_Comm machine = MPI_COMM_NULL;
  int size = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_size(machine, &size);
  MPI_Comm_free(&machine);
  return size == timer.size;
}

}  // namespace

void time_operations(const Timer& timer, const std::string& kind) {
  require(kind != "shared" || is_one_machine(timer), "a shared window on several machines");
  Rows(timer, kind).time_all();
  timer.time(
      kind + "-make_free", 64 << 10, [&](int) { const Window window(timer, kind, 8 << 10); }, 1);
  const Window window(timer, kind, 1);
  MPI_Win_lock_all(0, window.win);
  timer.time(kind + "-sync", 0, [&](int) { MPI_Win_sync(window.win); });
  MPI_Win_unlock_all(window.win);
}
