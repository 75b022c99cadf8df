package client_test

import "github.com/grouplog/grouplog/internal/tablet/device/sqlstore"

func init() { sqlstore.CheckEveryTransaction = true }
