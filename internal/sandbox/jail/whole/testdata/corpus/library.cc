// A Monte Carlo model that leans on the C++ library.
#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <thread>
#include <unordered_map>
#include <vector>

namespace fs = std::filesystem;
static std::mt19937_64 generator(7);
static std::unordered_map<int, double> bins;

extern "C" __attribute__((noinline)) void advance(int step) {
  std::vector<double> sample(20000);
  std::normal_distribution<double> normal(step, 3);
  std::generate(sample.begin(), sample.end(), [&] { return normal(generator); });
  std::stable_sort(sample.begin(), sample.end(), [](double a, double b) { return int(a) < int(b); });
  for (double x : sample) bins[int(x)] = 0.9 * bins[int(x)] + x;
  fs::create_directories("runs/latest");
  std::ofstream("runs/latest/bins.tmp") << std::hexfloat << bins[step] << '\n';
  fs::rename("runs/latest/bins.tmp", "runs/latest/bins");
  fs::copy_file("runs/latest/bins", "runs/" + std::to_string(step));
}

int main() {
  auto began = std::chrono::steady_clock::now();
  for (int step = 0; step < 12; step++) advance(step);
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  std::cout << (std::chrono::steady_clock::now() - began >= std::chrono::milliseconds(5)) << (std::thread::hardware_concurrency() > 0) << '\n';
  for (auto [bin, sum] : bins) std::cout << bin << ' ' << std::hexfloat << sum << '\n';

  std::uintmax_t bytes = 0;
  for (auto &entry : fs::recursive_directory_iterator("runs")) bytes += entry.is_regular_file() ? entry.file_size() : 0;
  std::ifstream last(fs::canonical("runs/latest/../11"));
  std::cout << bytes << ' ' << last.rdbuf()->in_avail() << ' ' << fs::remove_all("runs/latest") << '\n';
}
