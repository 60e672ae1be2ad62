package main

import (
	"os"
	"strconv"
	"sync"
)

func check(failure error) {
	if failure != nil {
		panic(failure)
	}
}

func main() {
	var group sync.WaitGroup
	for number := 0; number < 8; number++ {
		group.Add(1)
		go func(name string) {
			check(os.WriteFile(name, []byte(name), 0o644))
			group.Done()
		}("made" + strconv.Itoa(number))
	}
	group.Wait()
	check(os.WriteFile("a", []byte("go"), 0o644))
	check(os.RemoveAll("d"))
	check(os.Truncate("large", 9))
}
