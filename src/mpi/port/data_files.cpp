#include "mpi/port/data_files.hpp"

#include <array>
#include <climits>
#include <cstdint>
#include <set>

#include "mpi/port/libraries.hpp"
#include "mpi/port/sole_thread.hpp"

namespace tidelock::mpi::port {
namespace {

// Only the classic formats. nc_sync would end the define mode of a netCDF-4 file, which is flushed
// as one of HDF5's, and it is collective for PnetCDF.
void flush_netcdf(const Library& netcdf) {
  constexpr int kClassic = 1;    // NC_FORMATX_NC3
  constexpr int kInvalid = -36;  // NC_EINVAL
  constexpr int kIdStep = 1 << 16;
  int left = netcdf.call("count_NCList");
  if (left == 0 || netcdf.is_calling() || !is_sole_thread()) return;
  const auto inquire = netcdf.find<int(int, int*, int*)>("nc_inq_format_extended");
  for (int id = kIdStep; inquire != nullptr && left > 0 && id <= INT_MAX - kIdStep; id += kIdStep) {
    int format = 0;
    if (inquire(id, &format, nullptr) != 0) continue;
    --left;
    // nc_sync would read a read-only file's header anew. Such a file refuses any fill mode, before
    // it sees that this one is invalid. In define mode nc_sync does nothing.
    if (format == kClassic && netcdf.call("nc_set_fill", id, -1, nullptr) == kInvalid)
      netcdf.call("nc_sync", id);
  }
}

using Hid = std::int64_t;
constexpr Hid kDefault = 0;

// As H5E_BEGIN_TRY: errors do not reach the program's handler.
class Unreported {
 public:
  explicit Unreported(const Library& hdf5) : hdf5_(hdf5) {
    hdf5.call("H5Eauto_is_v2", kDefault, &is_second_kind_);
    is_second_kind_ != 0 ? hdf5.call("H5Eget_auto2", kDefault, &handler_, &data_)
                         : hdf5.call("H5Eget_auto1", &handler_, &data_);
    set(nullptr, nullptr);
  }
  ~Unreported() { set(handler_, data_); }
  Unreported(const Unreported&) = delete;
  Unreported& operator=(const Unreported&) = delete;

 private:
  void set(void* handler, void* data) const {
    is_second_kind_ != 0 ? hdf5_.call("H5Eset_auto2", kDefault, handler, data)
                         : hdf5_.call("H5Eset_auto1", handler, data);
  }

  const Library& hdf5_;
  unsigned is_second_kind_ = 1;
  void* handler_ = nullptr;
  void* data_ = nullptr;
};

// Only a library that is built with MPI has this.
auto* atomicity_call(const Library& hdf5) {
  return hdf5.find<int(Hid, unsigned*)>("H5Fget_mpi_atomicity");
}

bool can_enter(const Library& hdf5) {
  // Any call would start the library, if the program has yet to use it or has closed it.
  if (*hdf5.find<Hid>("H5P_CLS_ROOT_ID_g") < 0 || hdf5.is_calling()) return false;
  unsigned has_locks = 0;  // a bool in some builds
  hdf5.call("H5is_library_threadsafe", &has_locks);
  // With MPI, another thread may hold the lock until a rank has left this very save.
  return (has_locks != 0 && atomicity_call(hdf5) == nullptr) || is_sole_thread();
}

// The flush of a parallel file is collective. So is the plain way to ask for a file's driver.
bool is_serial(const Library& hdf5, Hid object) {
  const auto get_atomicity = atomicity_call(hdf5);
  if (get_atomicity == nullptr) return true;
  void* handle = nullptr;
  unsigned is_atomic = 0;
  return hdf5.call("H5Fget_vfd_handle", object, kDefault, &handle) >= 0 &&
         get_atomicity(object, &is_atomic) < 0;
}

std::vector<Hid> open_objects(const Library& hdf5, unsigned kind) {
  constexpr Hid kOfAllFiles = 0x1f;
  const auto count = hdf5.call<ssize_t>("H5Fget_obj_count", kOfAllFiles, kind);
  if (count <= 0) return {};
  std::vector<Hid> objects(count);
  const auto got =
      hdf5.call<ssize_t>("H5Fget_obj_ids", kOfAllFiles, kind, objects.size(), objects.data());
  objects.resize(std::max<ssize_t>(got, 0));
  return objects;
}

// It does nothing to a read-only file. A file stays open after H5Fclose while its datasets are.
void flush_hdf5(const Library& hdf5) {
  constexpr unsigned kFiles = 1;
  constexpr unsigned kDatasets = 2;
  constexpr int kLocalScope = 0;
  if (!can_enter(hdf5)) return;
  const Unreported errors(hdf5);
  std::set<std::string> names;
  std::array<char, PATH_MAX> name{};
  for (const unsigned kind : {kFiles, kDatasets}) {
    for (const Hid object : open_objects(hdf5, kind)) {
      if (!is_serial(hdf5, object)) continue;
      hdf5.call<ssize_t>("H5Fget_name", object, name.data(), name.size());
      if (names.insert(name.data()).second || kind == kFiles)
        hdf5.call("H5Fflush", object, kLocalScope);
    }
  }
}

}  // namespace

void flush_data_files() {
  for (const Library& copy : Library::all("libnetcdf", "count_NCList")) flush_netcdf(copy);
  // That call came with 1.10, as did identifiers of 64 bits.
  for (const Library& copy : Library::all("libhdf5", "H5Fstart_swmr_write")) flush_hdf5(copy);
}

}  // namespace tidelock::mpi::port
